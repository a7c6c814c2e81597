Status: fixed

Found by: the model that attacked the undoing of 994's fix, at 5ceb95e7.

# 877: A till's refusal outlives the accepted loss that undoes it

**How it showed.** A phone paid a shop 40.00, and a copy's payment was confirmed under the same number. The till handed in, and refused the receipt as forked. An accepted loss took the copy's block, the phone synced, and the shop was paid. The till still said that the sale was not paid, and gave a claim number (2 of 2 on real nodes). The balance and the statement are right. By the code, if the phone never returns, the till does not hand that receipt in again, though it could now be paid.

**Cause.** A till that hears of a loss asks again only about the receipts that it had as paid. It keeps a refusal for good, as evidence. This is the till's part of [876](876-a-refusal-outlives-a-loss.md).

**The attempt.** We had `doubtThePast` make refused receipts pending too. The test below then passed, but a refusal that the loss had left true went wrong in two ways. Until its next sync, the till said of it "it was confirmed", and that the payer must not pay again. And when it was refused again it had lost its payer's name, since a grant from an earlier epoch proves none. So every loss would damage the evidence of every earlier cheat. We did not keep it.

**Test.** `TestATillNoLongerRefusesASaleThatIsPaidAfterALoss` in `client`.

**Fix.** A refusal is now a fact with a stamp, like a confirmation ([the table of sales](../table-of-sales.md)). After a loss the receipt is pending, and the next sync asks again and hands it in. If it is refused again for the same reason, it keeps its payer's name, and is not reported twice. A refused receipt still keeps no stretches, so a very long one then waits for its payer.
