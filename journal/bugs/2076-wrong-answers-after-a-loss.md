Status: fixed

Found by: a model that read the journal for bugs which had been set aside.

# 2076: Wrong answers after an accepted loss

**A sale that was made good stayed unpaid.** The till listed the stewards' payment, but the receipt went on waiting as `no_credit`, and its bill stayed unpaid, so the customer could be asked again.
Only the list of payments had been taught about making good. Now a bill counts such a sale as confirmed, for as much as was made good.
A receipt that its payer's account has made good in full is closed. One that the cooperative has paid for is still handed in, with no complaint, since that is how the cooperative gets its money back.

**A device got the wrong advice.** A device whose enrolment was lost, and one whose payments were lost, share the code `stranded`. `status` and the notices went by that code, so both were told to be added again, and to retire if that failed. Each now gets its own advice.

**An old bill stayed `confirmed`.** That did not reproduce. Earlier work has a bill ask again about each payment from before a loss, even beyond the window, and `member/testdata/bills.txt` holds that.

**A bookkeeper who outlasts a theft** was a lead, and is no bug. Only the recovery key can appoint one, and replacing that key, or an accepted loss, dismisses it.

The number that goes to a newcomer is [bug 2450](2450-a-lost-number-is-given-again.md).

**Cost.** A till keeps the line that made a sale good for as long as it keeps that sale.

**Tests.** The three stories about making good in `member/testdata/losses.txt`, `TestTheRunbookGoesOnFromSnapshotsAndDevicesHandOverWhatWasLost`, and `TestLong_ALostMemberGetsHerNumbersBackWithWhatWasPaidToThem`.
