Status: fixed

Found by: the model that tested 267, and runs with slow disks and a slow clock at ded9d1a5.

# 1100: A node said that it was ready while no sync was confirmed

**How it showed.** A node that was paused and resumed said `ready` for about a second, up to 195 blocks behind. With 1.2 s for each fsync, nine syncs in ten timed out, and every node said `ready`.
With one slow clock among five nodes ([141](141-four-clocks-against-one.md)), nothing was confirmed, and `status` exited with 0.

**Cause.** Readiness rested on votes, links and certificates. Empty or late blocks have all three, and a paused node remembers them.

**Fix.** A node is ready only while [trial commands of its own](../readiness.md#trials) are confirmed.

**Tests.** In `internal/node`: `TestLong_AResumedNodeIsNotReadyUntilItHasCaughtUp`, `TestLong_NodesWhoseDisksAreTooSlowForASyncAreNotReady` and `TestLong_NoNodeIsReadyWhileASlowClockKeepsCommandsOut`.
