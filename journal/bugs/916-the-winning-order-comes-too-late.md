Status: fixed

Found by: the model that attacked the fix of 955, at 37352486. The model that attacked the fix of 902 found it too, at the same commit, as 987.

# 916: An empty node that is given the winning order afterwards still sits out

**Fixed by [the restart](../restart.md).** Every draft names the same tickets, and nodes pass orders on, so they vote whichever wins. `TestLong_EmptyNodesVoteWhicheverOfTwoOrdersWins` in `internal/node` holds it. The rest of this page describes the recovery that was replaced.

The fix of [955](955-a-used-order-on-a-rebuilt-machine.md) caused this. We keep that fix, since a fork is worse than a halt.

**How it shows.** The stewards draft twice for one disaster. Three empty nodes get one draft, and the four intact ones the other, which wins. The three log `is stale`, and sit out.
The runbook said to give them the winning order too, and that used to bring back confirmations within a second. Now they log `came too late`, and nothing is confirmed. Nobody lies, nothing is lost, and devices go on paying.

**Cause.** The nodes were in time, but the file that says so goes with the order that lost. Once the recovery is over, they cannot be in time again.

**The way on.** Draft a new order, as [the runbook](../../docs/operations.md#recover-a-stopped-committee) now says. With fewer than five intact nodes it must accept a loss, although none need follow.

**What was tried.** A node stayed in time after its order had lost. This bug's test then passed, but the ledger forked, in the story on [956](956-a-change-wins-a-recovery.md)'s page with a submitted order to recover in place of the change.
That order had begun its epoch, and 20 blocks were confirmed. Two of four nodes were rebuilt, and the others had the order's block and no certificate. Under a stale order that accepted a loss, the two were in time, and the submitted order won again.
They were given it, and voted. A new block 7 was confirmed, with no loss accepted. That was not kept.

The attempt kept the file. Trusting only a running node that has heard for itself, as the fix of [915](915-a-snapshot-that-starts-by-itself.md) does, would not help: those nodes had, and were never stopped.
Being in time under an order that accepts a loss shows only that the stewards gave up what came later, and another order's handover need not say so.
A narrower rule, for two orders that give up the same archives, has not been tried. The node would have to remember across its starting over what it heard, and that it has not voted since.

**Tests.** `TestLong_AnEmptyNodeThatWasInTimeVotesOnceItIsGivenTheOrderThatWon` in `internal/node`, expected to fail. It also takes the way on, which must work.
`TestLong_BeingInTimeForOneOrderLetsNoEmptyNodeVoteUnderAnother` holds the story of the fork.
