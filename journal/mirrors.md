# Mirrors

## The problem

Every confirmed block is on five disks, but one mistake or one piece of ransomware can take all seven. A daily backup then loses up to a day.

## The choices

Only the chosen designs were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| What it checks | That blocks chain to a certificate, with the code that a node catches up by. It took 70 to 87 MiB. | Replaying, which needs a node's memory and index. `audit` does that on demand. |
| How it connects | Over the peers' port, but only on five topics, with one allowance for all its calls. | As a seed, which is a peer: it would be sent every vote, and could ask for 128 MiB a second on each topic. |
| Who measures its lag | Each node, by asking for its certificate every second. That also tests the path which a recovery needs. | The mirror, which cannot report its own death, and would need its own Prometheus. |
| When nodes fetch from it | Only while frozen. Otherwise its certificate is weighed as a device's would be. | Always. A node that had gone on from a snapshot would exit as diverged, where it should say `rolled_back`. |
| Its last certificate | Written with each fetch, in place of the one before, unless a node would keep that. | Keeping all, which rewrites an ever longer file; or a file of its own, which `audit` and `restore` would have to learn. |
| Blocks that a recovery gives up | It stops, and keeps them. | Following the committee, which would destroy the only record. |

## Numbers

`bench/mirror-lag.py`, at 35babef3, with everything on four cores of a machine whose load was about 100. Each cell is the median, p99 and most, in seconds.

| Syncs offered a second | Seven nodes | One dead and one paused | An empty mirror |
|---|---|---|---|
| 60 | 0.17, 0.61, 0.67 | 0.16, 0.58, 0.64 | 43 MiB in 1.3 s |
| 60 | 0.16, 0.59, 0.68 | 0.16, 0.63, 0.74 | 44 MiB in 1.7 s |
| 200 | 0.53, 1.17, 1.34 | 0.43, 0.93, 1.04 | 145 MiB in 14.8 s |

The pause of half a second between two pieces of news sets most of the lag. A reply is paid for after it is sent, which is why the first 15 MiB from each node come at once.
The whole burst, a thin line and a real second machine were not measured, and the systemd unit has not been run.

## What we got wrong

We assumed that it was enough for frozen nodes to fetch from the mirror. But seven empty nodes are level at once, at block 0. If the mirror was slow or out of reach for a second, the stewards would get a draft that gave up the whole ledger.
Frozen nodes now report their mirrors' heights, and the draft waits unless it is given `--without-mirrors`. A liar can make it wait, and is named.

Backups from before a mirror was let in do not name it, and a review recovered from such backups and gave up all that the mirror held. Our first answer was a warning in the draft, which left the loss as the default.
An accepted loss is now refused until a node names a mirror, or the stewards say that they have none. We weighed naming mirrors in the bylaws, but an old backup would lack that handover too.

The test of that disaster first used devices that keep no confirmed entry, and they were `stranded`. Even a second's loss is mended only by the payers, from the last 100 or 200 entries that real devices keep.

## The lag, as last measured

`bench/mirror-lag.py` ran on four busy cores. Each row is the worse half of its run.

| Syncs offered a second | Median | p99 | Most | The mirror's CPU and memory |
|---|---|---|---|---|
| 60, the worse of two runs | 0.17 s | 0.63 s | 0.74 s | 3.4 s and 70 MiB, for 44 MiB of blocks |
| 200, one run | 0.53 s | 1.17 s | 1.34 s | 4.3 s and 87 MiB, for 145 MiB |

An empty mirror fetched those 145 MiB from five nodes in 15 s, which is their allowance.
