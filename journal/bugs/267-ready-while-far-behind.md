Status: fixed

Found by: the tester who attacked the fix of 265, at fb436362. That fix caused it.

# 267: A node said that it was ready while it was 300 blocks behind

**How it showed.** A far node was restarted beside a busy committee. Every 13 s, its `/readyz` was 200 for about 3 s, so a script that upgrades the nodes in turn would have gone on to the next.

**Cause.** It had got past the height at which it joined, and voted on old blocks. Before the fix of [265](265-a-silent-node-keeps-a-restarted-one-out.md), a session that far behind ended within a second.

**Fix.** A node that is over 32 blocks behind its peers' news has not caught up, however young its session. It answers no client, and is not ready.

**Test.** `TestLong_ANodeThatHasJoinedAndIsFarBehindIsNotReady` failed three times of three without the fix. With the finder's script the node was ready in none of 236 looks.

**Cost.** None.

**What failed on the way.** Two earlier forms of the test passed without the fix, since they waited for the false answer to last.
