Status: fixed

Found by: a model that read the journal for known faults.

# 2072: a node could lose its last votes unnoticed

**How it showed.** At d2daf9ed, a power cut and damage to the end of the block log took up to 16 signed votes, and the node did not notice. It could then vote against them.

**Cause.** To save an fsync for each vote, only the block log was synced, and a log cannot show that it has lost its end.

**A first fix was too weak.** [A seal](1520-damage-hides-the-last-votes.md) at the start of each file said how long the file should be. It shared the vote's fsync, so a last write that was zeroed or cut short looked like a torn one, and one signed vote could still go unnoticed. Its test left that case out.

**Fix.** The signer syncs `last-vote` after the log and before each signature, as release 1.0.0 did. The seal is deleted, so the log has the released format again.

**Tests.** `TestDamageAfterAPowerCutNeverHidesAVote`, in `internal/consensus/signer`, now also cuts and zeroes the last write, and fails with the seal. `TestAVoteThatAPowerCutTearsIsNotTakenForDamage` holds the other side.
`TestABlockCostsTheEngineTwoFsyncs` has become `TestABlockCostsTheEngineFourFsyncs`.

**Cost.** A block waits for four fsyncs in place of two. These are the 99th percentiles of a sync's wait, in three alternating runs of fd640b25 and 92bed13a, two workloads at a time on an idle 32-core machine. No run broke a promise.

| Workload | Before | After |
|---|---|---|
| `burst-rate`, with quick disks | 391, 386, 391 ms | 392, 390, 393 ms |
| `slow-disks`: each fsync takes 0.3 s | 2.50, 2.50, 2.51 s | 3.73, 3.71, 3.75 s |
| `slowest-disks`: each takes 2 s | 12.3, 12.3, 12.3 s | 36.4, 36.4, 36.4 s |

The timeouts follow the measured time of a step, so `internal/tempo` is unchanged. Its test of the limits still assumes one fsync for a step. With two, the relations hold everywhere but at a round trip of 2 s together with an fsync of 2 s, where a caller's minute covers one confirmation and not two.
