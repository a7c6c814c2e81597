Status: fixed

Found by: the model that attacked the fix of 902, at 37352486.

# 985: An order that was submitted can keep an accepted loss from ending, with no liar

**Fixed by [the restart](../restart.md).** The stewards' order finishes a change that even one archive holds, and a second restarts its committee. If that change would let the ledger go on without the frozen nodes, and at most f archives hold it, the nodes refuse at once, and tell the stewards to leave those archives out. No order to recover goes through consensus any more. `TestLong_AChangeThatWasUnderWayIsFinishedAndItsCommitteeIsThenRecovered` in `internal/node` holds it. The rest of this page describes the recovery that was replaced.

The fix of [902](902-a-liar-offers-the-first-order.md) caused this, and that of [948](948-a-liar-offers-a-change.md) extends it to a change of committee. We keep both, since a wrong answer is worse than a halt.

**How it shows.** Two of seven nodes are down. A plain order to recover is submitted to the working committee, and the power fails as its block is written. Three nodes lose their data, so two archives have that block, and none its certificate.
The stewards accept a loss. All seven stay `recovering`, and five log `passing over a history that ends in another order`. `status` gives no warning. Nothing is lost, and devices go on paying.

The simulation meets it with a change of committee. In seed 9190823, at 820dc5dc, the change is in one honest archive and those of the two liars, whom the order leaves out. The four other nodes pass over that history, and the seed fails as a halt:

    cd lab/sim; go test -run ACommitteeStaysSafe -first 9190823 -seeds 1 -logs DIR

**Cause.** Under an order that accepts a loss, a node votes for another order's handover only once f+1 peers offer it. The two that hold it vote for nothing else, since a device may have its certificate.

**The way on.** Copy a holder's archive to nodes that lost theirs, as [the runbook](../../docs/operations.md#recover-a-stopped-committee) says, which loses nothing. Then accept the loss again, whichever order wins.
The block may be a liar's, or its epoch may have gone on and been forgotten, and its handover accepts no loss. So empty and restored nodes may sit out until then ([944](944-a-submitted-order-begins-its-epoch-twice.md)).

**What was tried.** On seven real nodes, copying the archive ended the recovery, and so did leaving both holders out, which gives up their block. With three holders it ended by itself.
The nodes see just what they do when liars forge that block, so merely voting for it brings back 902.

We then built what [956](956-a-change-wins-a-recovery.md)'s page suggests. Nodes voted for another order's handover on one peer's offer. If it won and accepted no loss, they cast no vote in its epoch, and ended that one too, with their own order.
On four nodes, this bug's story and that of [986](986-a-held-back-nomination.md) then ended in epoch 2, with the loss accepted and no new draft. It was not kept:

- **A stale order reversed a confirmation.** A plain order had begun epoch 1, and a sync was confirmed. At the next disaster a spare order from the first was given to two rebuilt nodes and one that lagged. It began epoch 2, without the sync, which the node that it left out still had.
  Those nodes see what they do in 986, so the second handover cannot tell the two apart. `TestLong_ASpareOrderThatAcceptsALossEndsNoLaterEpoch` holds that story.
- **A node stayed `recovering` in a working committee**, if it alone had the second order when the first won. `TestLong_ANodeThatAloneHasTheSecondOrderJoinsTheOthers` holds that story.
- It did nothing for a change of committee, as in the seed, since the order names the old nodes.

One more idea was only weighed: the holders could drop a handover's block that has no certificate in reach. A device may hold one, and would follow an epoch that the ledger never had. An accepted loss also promises to keep every block of the archives that it names.

**Test.** `TestLong_AnAcceptedLossEndsThoughOneArchiveEndsInASubmittedOrder` in `internal/node`, expected to fail. It also takes the way on, which must work.
