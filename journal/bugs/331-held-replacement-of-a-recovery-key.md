Status: fixed

Found by: the model that wrote the fix of 302, which recorded what it left.

# 331: The stewards' held-back replacement of a recovery key undoes the member's own

**How it showed.** The stewards ordered a new recovery key or an invitation, got no answer, and gave up. The member then changed the key with the old one. A lying node delivered the stewards' order, and the member's new key was void.

**Cause.** It was the one exception to the rule of [302](302-a-correction-sends-the-mistake.md). The ledger sees the same two orders whether the member or a thief signed the second, and a thief must not be able to void each proposal.

**Fix.** The exception is gone: the stewards' order is superseded. But that refusal contests the account, and for 30 days, or until the stewards next decide the key, the key cannot replace itself (`key_contested`).
So the stewards' next draft cannot be voided, if they carry it out within those days. No fix can spare the first, since the two cases look alike. It takes the threshold to contest, so one steward cannot keep a member from changing a key.

**Tests.** `TestAHeldBackReplacementDoesNotUndoTheMembersOwn`, `TestAThiefWithTheRecoveryKeyCannotKeepTheStewardsFromReplacingIt`. Both were seen to fail first.

**Tests whose demands changed.** The second was `TestAThiefWithTheRecoveryKeyCannotVoidTheStewardsReplacement`, which demanded that the first draft succeed. It now demands that of the second, whatever the thief does.
In `TestAThiefWhoSignsTheStewardsOrderFirstDoesNotUseItUp`, the thief's copy is now superseded by a refusal, where it was by a change of key.

**Cost.** A new verdict. A thief can make the stewards sign a proposal or a file twice; a direct command signs again by itself, and a suspension cannot be voided at all.
A member whose key was contested by an order that the stewards gave up must ask them, or wait up to 30 days, to change it again.

**Second reader.** Both tests failed with the refusal taken out, and the second with only the contest taken out. By reading, a thief gains nothing by accepting an invitation again, by signing the stewards' order first, or by a change in the same block. The second test demands less of the first draft, as it must; 312's still fails without its own fix.
