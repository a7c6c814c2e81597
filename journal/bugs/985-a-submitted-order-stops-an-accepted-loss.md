Status: open

Found by: the tester who attacked the fix of 902, at 37352486.

# 985: An order that was submitted can keep an accepted loss from ending, with no liar

The fix of [902](902-a-liar-offers-the-first-order.md) caused this, and that of [948](948-a-liar-offers-a-change.md) extends it to a change of committee. We keep both, since a wrong answer is worse than a halt.

**How it shows.** Two of seven nodes are down. A plain order to recover is submitted to the working committee, and the power fails as its block is written. Three nodes lose their data, so two archives have that block, and none its certificate.
The stewards accept a loss. All seven stay `recovering`, and five log `passing over a history that ends in another order`. `status` gives no warning. Nothing is lost, and devices go on paying.

**Cause.** Under an order that accepts a loss, a node votes for another order's handover only once f+1 peers offer it. The two that hold it vote for nothing else, since a device may have its certificate.

**The way on.** Copy a holder's archive to nodes that lost theirs, as [the runbook](../../docs/operations.md#if-it-does-not-finish) says, which loses nothing. Then accept the loss again, whichever order wins.
The block may be a liar's, or its epoch may have gone on and been forgotten ([943](943-a-used-order-accepts-a-second-loss.md)), and its handover accepts no loss.

**What was tried.** On seven real nodes, copying the archive ended the recovery, and so did leaving both holders out, which gives up their block. With three holders it ended by itself.
No rule was changed. The nodes see just what they do when liars forge that block, so voting for it brings back 902.
A recovery could go straight on to a second handover that accepts the loss, as [956](956-a-change-wins-a-recovery.md)'s page suggests. That has not been built.

**Test.** `TestLong_AnAcceptedLossEndsThoughOneArchiveEndsInASubmittedOrder` in `internal/node`, expected to fail. It also takes the way on, which must work.
