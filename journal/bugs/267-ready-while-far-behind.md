Status: fixed

Found by: the model that attacked the fix of 265, at fb436362. That fix caused it.

# 267: A node said that it was ready while it was 300 blocks behind

**How it showed.** A far node was restarted beside a busy committee. Every 13 s, its `/readyz` was 200 for about 3 s, so a script that upgrades the nodes in turn would have gone on to the next.

**Cause.** It had got past the height at which it joined, and voted on old blocks. Before the fix of [265](265-a-silent-node-keeps-a-restarted-one-out.md), a session that far behind ended within a second.

**Fix.** A node that is over 32 blocks behind its peers' news has not caught up, however young its session. It answers no client, and is not ready.

**Test.** `TestLong_ANodeThatHasJoinedAndIsFarBehindIsNotReady` failed three times of three without the fix. With the finder's script the node was ready in none of 236 looks.

**Cost.** None.

**What failed on the way.** Two earlier forms of the test passed without the fix, since they waited for the false answer to last.

**Tester.** At eaafd0e3 a node 300 ms away was ready in none of 157 looks after a restart, and one 200 ms away only once it was level. Near nodes that were restarted or emptied under load were never ready while over 64 blocks behind, and the test fails without the fix. A node that is paused and resumed still says that it is ready for about a second, up to 195 blocks behind, as it did before. The node 300 ms away still did not rejoin in 40 s.
