Status: fixed

Found by: a model that tested the operator's tools.

# 2485: An `init` that failed on a full disk could not be run again

**How it showed.** The first run could not write `config.json`. The second refused to replace the key that the first had left.

**Cause.** The key is written first, so that no other node's folder is ever overwritten, and it stayed when a later write failed.

**Fix.** A run that fails removes the key that it made itself, which nobody has seen. The fix of [2920](2920-a-killed-init-cannot-be-run-again.md) has replaced that.

**Cost.** None.

**Test.** `TestAnInitThatFailedCanBeRunAgainAndOneThatSucceededKeepsItsKey` in `cmd/tallyline-node`.
