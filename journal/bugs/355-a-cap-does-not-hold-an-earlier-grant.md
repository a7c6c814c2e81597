Status: open

# 355: A cap does not hold a grant from before it was set

**How it shows.** An honest phone that carries 100.00 is capped at 20.00. Two days later, with no signal since, it pays 100.00, and that is confirmed.
A tampered one can also keep such a grant alive: capped at 2.00, it synced daily until 30 days after its grant would have expired, and then paid all its 10.00 at once.
[The board's page](../../docs/for-the-board.md) and `device cap` say that a cap bounds what a device pays in 24 hours. Neither phone wins more credit while it carries more than its cap.

**Cause.** The ledger holds only refills to [a cap](../caps.md). For a live grant it advises the device to give the excess back, and renews the grant whether or not it does.

**What is left to try.** No fix was tried. The ledger could refuse to renew a live grant that is above its cap, as it refuses an expired one. That would end the excess within a grant's lifetime, for any payee who checks the receipt.

No fix can exist for the phone with no signal, while the other promises stand. It cannot know of the cap, and nor can a payee with no signal. The ledger could only refuse or delay a payment that was shown as saved, and is promised to be confirmed.

**Tests.** `TestACapHoldsADeviceThatAlreadyHasAGrant` and `TestAGrantIsNotRenewedAboveACap`, which are expected to fail.
