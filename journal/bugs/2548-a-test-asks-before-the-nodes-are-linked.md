Status: fixed

Found by: a run of the long tests.

# 2548: A test gave an order before the nodes were linked

**How it showed.** `TestLong_AStaleOrderToRecoverLetsNoEmptyNodeVoteAfterAChange` got `unavailable` where it wants `not_allowed`. With 16 copies side by side, 6 of 96 runs failed, and none of 64 with the fix.

**Cause.** It waited until three nodes voted. A node says so a moment before its engine has both peers, and until then it rightly refuses every order as out of reach.

**Fix.** The test asks again after that one refusal, and the first other answer must still be `not_allowed`. That change has had no second reader.
