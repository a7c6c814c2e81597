Status: limit

Found by: the model that wrote the fix of 108.

# 140: a node on an old disk can vote twice if no honest peer in reach saw its votes

**How it shows.** Node A and two liars decide a block with honest nodes B and C, while D and E are away. A's disk and the liars' go back to snapshots, and B and C are cut off. A hears D, E and the liars, none of which shows it a vote.
It votes again at that height, and the five decide another block. This is what is left of [bug 108](108-an-old-disk-votes-twice.md). It takes three faulty nodes, one more than the committee is built to bear, and a partition.

**Why there is no fix in the node.** Take a second history, in which nobody lies, B and C have been dead since the snapshot, and A merely restarts. A's disk is the same, byte for byte, and so is every message that it gets.
There A must vote, since five honest nodes that reach each other must confirm. So it votes in the first history too.

| Considered | Why not |
|---|---|
| Hear 2f+1 peers before voting | It closes the hole, but with two nodes down any restart would halt the ledger until one of them is back. |
| Sit out the heights in flight at every start | The same halt; and after a power cut of all seven, for good. |
| A counter that cannot be put back, as in a TPM | It would tell the two histories apart, but a virtual machine's snapshot puts that back too. |

**What is fixed.** That argument does not cover a witness that is in reach. A starting node used to count a peer as tried after one failed call, so one reset connection hid a witness.
It now asks every peer again and again until that peer has reported, or its patience has ended: two seconds after the first 2f reports, and longer on a slow network. `TestLong_ANodeOnAnOldDiskAsksAWitnessAgainWhoseFirstCallFailed` shows it.
The cost is that, while any node is down, each start and each handover takes those two seconds more. A node that was cut off, and not merely stopped, always cost them.

**What an operator can do.** Start a node from a snapshot only while all its peers are ready, and in its reach. One that is itself starting shows it nothing.

**Test.** `TestLong_ANodeOnAnOldDiskDoesNotVoteTwiceThoughOnlyLiarsInReachSawItsVotes` in `internal/consensus`, which is expected to fail.

**Second reader.** The argument holds: the node cannot tell the two histories apart. The advice lacked that the peers must be ready.

**Read again** by a model that had not seen the argument. It holds. The two histories give the node the same disk, clock and messages, and the second is within the fault model while the first is not. No part was found that it leaves out.
