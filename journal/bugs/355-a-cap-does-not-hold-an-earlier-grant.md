Status: limit

Found by: a model that held the documents' promises against the code.

# 355: A cap does not hold a grant from before it was set

**How it shows.** An honest phone that carries 100.00 is capped at 20.00. Two days later, with no signal since, it pays 100.00, and that is confirmed.
[The board's page](../../docs/for-the-board.md) and `device cap` say that a cap bounds what a device pays in 24 hours. The phone wins no more credit while it carries more than its cap.
A tampered one could also keep such a grant alive. That part is fixed, as [344](344-a-grant-is-renewed-above-its-cap.md).

**Cause.** The grant was signed before [the cap](../caps.md) was set, and nothing can reach the phone.

**Why no fix exists,** while the other promises stand. Take two histories that differ only in whether the cap was ordered. With no signal, the phone and its payee see just the same in both.
In the one with no cap, the phone must pay what its live grant allows, and the payee must call the receipt good. So both do that in the other too. Only the ledger can tell the two apart, and only afterwards.
It could refuse the payment, which was shown as saved and is promised to be confirmed. It could spread it over days, which withholds the payee's money and still takes it all from the member.
Or the reserve could pay the excess, and then any member could take the reserve's money by capping a phone and paying a friend from it.

Nor can the ledger refuse a tampered phone that hands over such spends after the grant has expired. An entry's time is the device's word, so it looks just like the honest phone that comes back late. That works once, for no more than the grant.

**Test.** `TestACapHoldsADeviceThatAlreadyHasAGrant`, which is expected to fail.

**Second reader.** The argument holds, by reading, and the test fails as stated. One part of the harm needed no signal: `device cap` said "Done" as if the cap held at once. It now says that the device can still pay all that it carries until it syncs, which is no fix.

**What is shown.** `balance`, `status` and the lists still said "capped at 20.00 a day", or nothing at all. They, the console and the wallet now show such a cap as pending, with what the device can still pay.
That needed no new field: a cap is pending exactly while the device's live escrow is above it. Tested by `TestCappedDeviceCarriesNoMore` and `TestLong_ALoweredLimitACapAndAClosingShowWhatIsStillOut`.

**With signal.** The argument covers only a device that hears nothing. One that read its account without asking for a refill, as `serve` does for five minutes at a time, saw its cap and went on paying. It now syncs at once: see `TestADeviceThatOnlyReadsOfANewCapCutsItsGrant`, and [2904](2904-a-device-read-its-cap-and-did-not-cut.md).
A device that has signal but has not used it still pays. Asking before every payment would slow them all, and would stop no thief, who can turn the signal off. That was not built.

**Read again** by a model that had not seen the argument. It holds while neither the phone nor its payee has heard of the cap. It does not cover a payee who has synced since: the nodes could tell tills of devices whose cap is pending, as they do of lost ones.
That was not built. It would have tills doubt an honest phone's receipts, which are sure to be paid, and a member whose phone is stolen gets the same effect by reporting it lost.
