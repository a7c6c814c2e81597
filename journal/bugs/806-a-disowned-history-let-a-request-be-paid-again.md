Status: fixed

Found by: the tester who attacked the fix of 747.

# 806: beside its predecessor's history, a new till paid a request again

**How it showed.** A member moved a new till's files beside the old till's `history`. Before its next sync it paid a request that the history showed as paid, in two runs of two. Without the fix of [747](747-a-till-acted-on-a-copy-of-its-turn.md) it did not.

**Cause.** That fix had a device ignore all of another's history. But the lines are the account's.

**Fix.** It still searches the lines, and only does not take the history's word on its own entries or its turn.

**Tests.** `TestADeviceBesideAnothersHistoryStillKnowsWhatTheAccountHasPaid`.

**Cost.** None.
