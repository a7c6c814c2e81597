Status: open

# 331: The stewards' held-back replacement of a recovery key undoes the member's own

**How it shows.** The stewards order a new recovery key or an invitation, get no answer, and give up. The member then changes the key with the old one. A lying node delivers the stewards' order, within its 14 days, and the member's new key is void.

**Cause.** It is the one exception to the rule of [302](302-a-correction-sends-the-mistake.md): the stewards' order rests only on their own decisions of the key.

**Why it is not fixed.** The stewards give that order to shut out a thief who has the old key, and the ledger sees the same two orders whether the member or the thief signed the second.
If that voided the stewards' order, a thief could veto each proposal and keep the account. `TestAThiefWithTheRecoveryKeyCannotVoidTheStewardsReplacement` holds that side.
No money moves, and the stewards have the key that is then in use. They can run the command again until it is answered, or void the order with a later one.

**Test.** `TestAHeldBackReplacementDoesNotUndoTheMembersOwn`, which is expected to fail.
