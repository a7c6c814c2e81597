Status: fixed under version 4

Found by: a review, with a transcript and then the real programs, under versions 3 and 4 of the rules.

# 3300: A bill that was made good from its payer could be paid again

**How it showed.** A phone paid a bill of 17.00 behind a gap, and was lost. The stewards made the sale good from the payer's account, and the bill was `confirmed`. The member then opened the bill's link on a new device, with signal, and it paid 17.00 again.
The till showed an excess of 17.00. The payer got no notice `overpaid`.

**Cause.** A device finds a bill's payments by their reference. The line that made a sale good had only the spend's number and a short hash, and the ledger had never seen the entry.

**Fix.** From version 4, the proof in a receipt number and its order has the whole entry, so the ledger knows that the reference is the one that the payer signed. The line has it as field 11, and the payer is charged only by an order with a proof.
The payer's devices count that line as a part of the bill, unless they have the spend itself, and they look for it when they ask the committee before paying.

A line with no reference comes from an earlier version. A device that has the spend takes the reference from that. Any other doubts each of that payee's bills that is older than the line:
a member must say how much to pay, and an unattended program is refused. That needs no new rule.

**Options that were weighed, and not built.**

| Option | Why not |
|---|---|
| Put the reference in the posting's own. | That has 32 bytes, and the number and hash fill them. Earlier releases refuse a longer one, so their `export` would fail. The field is kept in the node's index instead, and is not in the journal. |
| Fit a hash of the reference in those bytes. | It would halve the sale's hash, and `overpaid` needs the amount that the reference says was due. |
| Have the order state the reference, unchecked. | A payee could name another bill, and be paid again for this one. |
| Under version 3, have the device guess the entry's time until the hash matches. | That is 86,400 hashes for each day of the bill's age, and it misses a part payment or a wrong clock. |

**What remains.** After an order from before version 4 there is no notice `overpaid`, and a member who types the amount in spite of the warning pays again. A request with no amount, or with another program's reference, gets no warning.
A device that has neither synced nor signal can still pay, which is [419](419-two-devices-pay-one-bill.md).

**Tests.** In `member`: `TestABillThatWasMadeGoodFromItsPayerIsNotPaidAgain`, `TestABarredPayerIsChargedOnlyByAnOrderThatNamesItsBill`, `TestOnlyTheRestOfABillThatWasPartlyMadeGoodIsPaid`, `TestAPayerIsToldIfTheStewardsMakeGoodABillThatItHasPaidAgain` and `TestUnderVersionThreeABillThatMayHaveBeenMadeGoodIsNotPaidUnasked`.
In `e2e`: `TestABillThatIsMadeGoodFromItsPayerIsNotPaidByAnotherDevice`. In the wallet: `TestAMemberSeesThatTheStewardsMayHavePaidARequestBeforePayingIt`.
