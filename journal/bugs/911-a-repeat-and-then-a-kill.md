Status: fixed

Found by: the model that attacked the fix of 784.

# 911: A node that is killed just after a late repeat of `recover --restored` counts as put back

This is what was left of [784](784-repeating-step-2-as-it-ends.md). It cost a halt, and no wrong answer.

**How it showed.** With two nodes away, the operators of the other five repeat the command in a loop. One repeat is written just as the recovery ends, and that node is killed within half a second. It then sits out, and nothing is confirmed until another node starts or the stewards recover again.
Two such kills of two did that, and one that came 2 s later did not.

**Cause.** The command finds the order unused, and writes it after the node has finished with it. A running node drops it, but at a start it cannot be told from one that was given to a snapshot.

**Fix.** The command and the node take one lock, `data/recovery.lock`: the first to look and write, and the second to remove the order and note it as used.
So a repeat is either removed with the order, or finds it used, and then writes nothing for a running node.

**Tests.** `TestLong_AnOrderThatIsRepeatedJustAsItsRecoveryEndsChangesNothingThoughTheNodeIsKilled` and `TestLong_ACommandAndANodeTakeTurnsWithTheOrder` in `internal/node`.

**Cost.** One empty file. A command that is suspended while it holds the lock keeps its node from finishing until it goes on or is killed. The command waits up to 30 s for the node, and then says to try again.

**What is left.** A node that is killed between removing the order and noting it notes it a tenth of a second or so after its first vote instead, without the lock. A repeat in that moment, and a second kill, still make it sit out. That was found by reading.
A repeat on a node that has already stopped is open as [947](947-repeating-restored-on-a-stopped-node.md).

**Tester.** A tester who wrote none of it ran the first script twice on real nodes: in 20 recoveries it never found an order left on the disk, so it killed nobody. A harder one killed each of the five nodes as soon as its order was noted as used, while the command was being repeated: all 25 recoveries confirmed, whereas c0794c05 stopped in its second. Both tests fail without the fix, and the script of 784 still passes. The narrow window under "What is left" was not aimed at.
