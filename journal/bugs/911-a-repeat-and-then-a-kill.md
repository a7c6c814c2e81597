Status: open

Found by: the tester who attacked the fix of 784.

# 911: A node that is killed just after a late repeat of `recover --restored` counts as put back

This is what is left of [784](784-repeating-step-2-as-it-ends.md). It costs a halt, and no wrong answer.

**How it shows.** With two nodes away, the operators of the other five repeat the command in a loop. One repeat is written just as the recovery ends, and that node is killed within half a second. It then sits out, and nothing is confirmed until another node starts or the stewards recover again.
Two such kills of two did that, and one that came 2 s later did not.

**Cause.** The command finds the order unused, and writes it after the node has finished with it. A running node drops it, but at a start it cannot be told from one that was given to a snapshot.

**What is left to try.** The command and the node could take one lock, the first to look and write, and the second to remove the order and note it as used. That has not been tried.

**Test.** `TestLong_AnOrderThatIsRepeatedJustAsItsRecoveryEndsChangesNothingThoughTheNodeIsKilled`, which is expected to fail.
