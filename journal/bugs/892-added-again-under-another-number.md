Status: open

Found by: the tester who attacked the fix of 816.

# 892: A till that is added again under another number no longer hands in its receipts

**How it shows.** An accepted loss takes a till's enrolment, and its key is added again to its own account, where it gets another number. A sale of 7.00 whose receipt it holds is then paid only if the payer syncs, or through the stewards.
Before the fix of [816](816-whoever-gets-the-number-can-revive-a-dropped-till.md) the till handed it in. It showed in two runs of two, and not when the till got its old number.

**Cause.** That fix has a dropped device settle nothing, since the account with its number may be a newcomer's.

**What was tried.** Taking that rule out mends this, and fails 816's test: the sales go to the newcomer. That is worse, so the rule stays.

**What is left to try.** The device could go on once a read shows that the account is its own. By the name alone, that would widen [872](872-a-namesake-can-take-over-a-lost-till.md) to any device number, so the two should be mended together.

**Test.** `TestATillThatIsAddedAgainUnderAnotherNumberHandsInItsReceipts`, which is expected to fail.
