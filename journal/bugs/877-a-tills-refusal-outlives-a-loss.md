Status: open

Found by: the tester who attacked the undoing of 994's fix, at 5ceb95e7.

# 877: A till's refusal outlives the accepted loss that undoes it

**How it showed.** A phone paid a shop 40.00, and a copy's payment was confirmed under the same number. The till handed in, and refused the receipt as forked. An accepted loss took the copy's block, the phone synced, and the shop was paid. The till still said that the sale was not paid, and gave a claim number (2 of 2 on real nodes). The balance and the statement are right. By the code, if the phone never returns, the till does not hand that receipt in again, though it could now be paid.

**Cause.** A till that hears of a loss asks again only about the receipts that it had as paid. It keeps a refusal for good, as evidence. This is the till's part of [876](876-a-refusal-outlives-a-loss.md).

**The attempt.** We had `doubtThePast` make refused receipts pending too. The test below then passed, but a refusal that the loss had left true went wrong in two ways. Until its next sync, the till said of it "it was confirmed", and that the payer must not pay again. And when it was refused again it had lost its payer's name, since a grant from an earlier epoch proves none. So every loss would damage the evidence of every earlier cheat. We did not keep it.

**Left to try.** Keep the refusal as it is, look the receipt up once after each loss, and change it only if it is paid. That needs a new mark in the device's record. To hand it in again, the till must also keep its stretches, which it drops on refusal.

**Test.** `TestATillNoLongerRefusesASaleThatIsPaidAfterALoss` in `client`, which is expected to fail.

**Meanwhile.** After a loss, look for a refused sale in the statement before asking the payer or the stewards for it.
