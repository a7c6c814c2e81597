Status: fixed

Found by: the tester who attacked the fixes of 777 to 779.

# 784: repeating `recover --restored` just as the recovery ended made a running node sit out

**How it showed.** With two nodes away, five operators repeated the command in a tight loop until the next epoch began. A node took its disk for an old one, and nothing was confirmed: two runs of two.

**Cause.** What was left of [778](778-repeating-step-2.md). The command found the order unused, and wrote it after the node had finished with it. The node started over, and found a used order with `--restored`.

**Fix.** A used order that comes while the node takes part is dropped, and nothing else changes. That is the command's own rule for a running node.

**Tests.** `TestLong_AnOrderThatIsRepeatedJustAsItsRecoveryEndsChangesNothing`.

**Cost.** None.
