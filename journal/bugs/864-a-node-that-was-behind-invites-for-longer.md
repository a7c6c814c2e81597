Status: fixed

Found by: the model that attacked the fix of 282, at 306e4c0f.

# 864: A node that was behind let a refused node read for as much longer

**How it showed.** Two nodes were paused for two minutes, and went on as a change was submitted. It was refused and withdrawn. They gave its new node every block for seven minutes, where the others stopped at five.

**Cause.** The fix of [282](282-a-refused-node-reads-new-blocks.md) counted the stay from the node's own ledger time, which is as old as its pause.

**Fix.** No stay is longer than five minutes.

**Tests.** `TestANodeThatIsBehindInvitesNobodyForLonger`.

**Cost.** None.

**Tester.** On seven real nodes at ea04d91a, two were paused for 120 s and went on as the change was submitted: all seven gave the refused node blocks, and none did at 302 s, where those two had gone on to 420 s (1 of 1). Two nodes that slept through the command, and woke 17 s or 80 s after it, were never seen to give it any, and the others had stopped by 296 s. With the old bound put back, the test fails with a stay of 24 hours.
