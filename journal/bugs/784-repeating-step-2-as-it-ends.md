Status: fixed

Found by: the model that attacked the fixes of 777 to 779.

# 784: repeating `recover --restored` just as the recovery ended made a running node sit out

**How it showed.** With two nodes away, five operators repeated the command in a tight loop until the next epoch began. A node took its disk for an old one, and nothing was confirmed: two runs of two.

**Cause.** What was left of [778](778-repeating-step-2.md). The command found the order unused, and wrote it after the node had finished with it. The node started over, and found a used order with `--restored`.

**Fix.** A used order that comes while the node takes part is dropped, and nothing else changes. That is the command's own rule for a running node.

**Tests.** `TestLong_AnOrderThatIsRepeatedJustAsItsRecoveryEndsChangesNothing`.

**Cost.** None.

**Tester.** On seven real nodes with two away, the finder's script confirmed after 8 of 8 recoveries, and so did 5 of 5 with the step repeated with and without `--restored` in turn; twice the order was seen to land in the window, and was dropped. A used order given with `--restored` to a stopped node still makes it sit out, and the test fails for its stated reason without the fix. One case is left (bug 911): the command still writes the order, so a node that is killed in the half second before it drops it counts as put back, which stopped the committee 2 times of 2, with no wrong answer.
