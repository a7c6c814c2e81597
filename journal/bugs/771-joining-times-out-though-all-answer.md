Status: open

# 771: Joining runs out of time, though every node answers within six seconds

**How it shows.** In `old_heights`, of [the checks from outside](../outside-checks.md#the-check-of-c0fc6c1), three nodes show a height from before a new account, and the other four take six seconds to show theirs.
`device join` said `unavailable` after 30 s, six times in a row. With `--timeout 120s` it joined, in 35 s. [The timeout](../../docs/cli.md#what-scripts-can-rely-on) is said to bound each wait, and each try starts from nothing, so trying again does not help. Nothing is lost.

**Cause.** By reading, neither a believed refusal nor a higher certificate counts as progress, so all the waits of [617](617-a-new-device-is-told-it-is-unknown.md) share one timeout.
The story held twice before the fix of [619](619-a-retired-quorum-denies-a-new-key.md), which asks each refusing node for its status too. The test, in which the four are slow to answer queries as well, also fails without that fix.

**What is left to try.** Nothing was tried. `readOn` could tell of progress when it has got above a height that it knows to be old.

**Test.** `TestANewAccountsDeviceJoinsWithinTheUsualTimeoutThoughThreeNodesShowAnOldHeight`, expected to fail.
