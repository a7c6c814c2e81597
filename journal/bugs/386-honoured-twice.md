Status: fixed

Found by: a model, as second reader of the fix of 305.

# 386: `device honour` can count twice

**How it showed.** A member honours 400.00 of a lost device's payments, and gets no answer. The payee is paid. A thief with the device's key hands in another 400.00. The member runs the command again, and the thief's payment is honoured too.

**Cause.** The order said how much more may be paid, and not from where. The ledger could not tell a second try from a wish to pay a second payee.

**Fix.** The order names the first spend that it honours, which must be the one after the device's tip. Until that spend is paid, a second try asks for the same spends again. Afterwards it honours nothing: it gets `repeated` if it was the device's last such order to be carried out, and otherwise `not_owed`.
The member types the number (`device honour 7:12 400.00`), and so does a steward in the console. No program fills it in, since a second try would read the new tip.
The last order's digest is kept in the mark that the device already had, so a flood of orders adds no marks.

**Why not a reference,** as in [384](384-an-equal-write-off-is-called-done.md)? Names are kept for ever, and a member could add them without end. And an order that had lapsed ([370](370-a-thiefs-old-devices-draw-for-ever.md)) would be called done, with its payee unpaid.

**Tests.** `TestHonouringAgainDoesNotPayAThiefsSpend` and `TestAnOrderToHonourCountsOnceWhateverWasPaidInBetween`, both seen to fail with the rule taken out. `TestDeviceHonourRunAgainLetsNoLaterPaymentThrough` runs the command.
Every older test that honours now names the first spend, and demands what it did: those of the ledger, its transcript of leavers and its random orders, the stories, the frozen story, `TestABackupThatGivesItsGrantUpVoidsNoReceiptOfItsOriginal` and `TestLong_TheMemberAndTheStewardsSeeThatPayeesAreWaiting`.

**Cost.** The order has one more field, and the command and the form ask for it. If the first spend is paid in some other way before the order arrives, the order is refused, and must be given again from the next.

**Second reader.** Without the rule, both tests of the ledger failed. Reading found no way to make one order count twice, but a smaller second order was accepted and corrected nothing ([395](395-a-smaller-honour-corrects-nothing.md)).
By reading, an order that lapses when only some of its payments are made is then called `repeated`, and the rest must be honoured from the next number.
The older tests only gained the first spend's number: no amount, answer, limit or seed changed, and the test of this bug has the same demand as when it was open. The random orders never name a wrong number; the new test does.
