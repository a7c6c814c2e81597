Status: fixed

Found by: the simulation.

# 2074: A recovery was called finished when only the liars had its handover

**How it showed.** Seed 4430263 halted at ed8c73ae, with two liars in epoch 1 and five honest nodes frozen in epoch 0. At d2daf9ed the same seed had failed in another way, which was [bug 1540](1540-newcomers-dial-at-every-step.md).

**Cause.** Five honest nodes endorsed an order. One of them then endorsed a rival of a higher rank, before it had heard that the first was carried. So only four signed the first order's handover. The liars added their own signatures, and showed no peer.

The fifth node was right not to sign. For all it knew, two of the four signers were liars, and the rival could still be carried. So the nodes needed the stewards, and two things were wrong there.

- `order submit` said that the epoch had begun as soon as any node showed it the handover. It then held the one certificate that the honest nodes lacked, and exited with status 0 without giving it to them. Running it again called no node at all.
- The simulated stewards learn of a handover from every node's memory, even a liar's. They then cut their own submission off, and took the recovery for finished.

**Fix.** `order submit` succeeds only once more than f nodes say that they have the handover, and it gives the certificate to any frozen node that waits for it. If the liars hide the handover from the stewards too, it fails as before, and a second order finishes that handover.

The simulated stewards still cut their submission off, so that the nodes must finish alone. Only if that has failed for 30 s, and an honest node is bound by a rival, do they let the command run to its end. No limit was changed.

**Cost.** `order submit` makes one more round of calls. If an order that has already succeeded is submitted again while five nodes are down, the command now waits, and fails.

**Tests.** `TestLong_AHandoverThatALiarShowsOnlyToTheStewardReachesTheOtherNodes` in `internal/node`. `TestLong_AHandoverThatOnlyALiarHoldsIsNeverRivalled` has the second order.
With both changes put on ed8c73ae, the seed reaches the same state, and then passes. With either alone, it still halts.

**New seeds.** All 2,000 from 7100000 then passed: the first 900 at 7e5ecd2b, and the other 1,100 at 4081c359. A seed took about 6.4 s of processor time.
