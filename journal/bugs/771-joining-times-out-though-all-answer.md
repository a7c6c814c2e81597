Status: fixed

Found by: the outside check of c0fc6c1, in `old_heights`.

# 771: Joining runs out of time, though every node answers within six seconds

**How it shows.** In `old_heights`, of [the checks from outside](../outside-checks.md#the-check-of-c0fc6c1), three nodes show a height from before a new account, and the other four take six seconds to show theirs.
`device join` said `unavailable` after 30 s, six times in a row. With `--timeout 120s` it joined, in 35 s. [The timeout](../../docs/cli.md#what-scripts-can-rely-on) is said to bound each wait, and each try starts from nothing, so trying again does not help. Nothing is lost.

**Cause.** By reading, neither a believed refusal nor a higher certificate counts as progress, so all the waits of [617](617-a-new-device-is-told-it-is-unknown.md) share one timeout.
The story held twice before the fix of [619](619-a-retired-quorum-denies-a-new-key.md), which asks each refusing node for its status too. The test, in which the four are slow to answer queries as well, also fails without that fix.

**Fix.** Learning that a height is too old counts as progress, and so does finding a higher one, for the first five times in a read. So each wait has the whole timeout, and a read that is always sent on still ends.
A member's `unknown_account` is no longer followed by a status, since it only sends the reader to a higher height. The rest is the fix of [772](772-a-read-is-refused-for-an-old-time.md).

**Tests.** `TestANewAccountsDeviceJoinsWithinTheUsualTimeoutThoughThreeNodesShowAnOldHeight` and `TestNodesThatShowOneOldHeightAfterAnotherCostAReadOnlyTime` fail without the fix. `TestAReadThatIsAlwaysSentOnEnds` guards the bound.
`old_heights` held with the seed that had failed, 8500013.

**Cost.** Such a read may take several timeouts in all. No format changed.

**Second reader.** Both tests failed without the fix. By reading, the `unknown_account` that now needs no status only sends a member's read to a higher height, so [619](619-a-retired-quorum-denies-a-new-key.md) does not come back.
