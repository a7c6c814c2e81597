Status: fixed

Found by: the model that attacked the fix of 747.

# 806: beside its predecessor's history, a new till paid a request again

**How it showed.** A member moved a new till's files beside the old till's `history`. Before its next sync it paid a request that the history showed as paid, in two runs of two. Without the fix of [747](747-a-till-acted-on-a-copy-of-its-turn.md) it did not.

**Cause.** That fix had a device ignore all of another's history. But the lines are the account's.

**Fix.** It still searches the lines, and only does not take the history's word on its own entries or its turn.

**Tests.** `TestADeviceBesideAnothersHistoryStillKnowsWhatTheAccountHasPaid`.

**Cost.** None.

**Tester.** On real programs the finder's script now gets `already_paid`, and the test fails without the fix, as stated. But one sync with no signal empties the other device's statement first, and the till then paid the request again, in two runs of two (bug 833), so "Cost: None" says too little. Beside a history of another account, the lines are searched too, which only refused a request that the other account had paid.
