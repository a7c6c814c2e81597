Status: fixed

Found by: a model that read `Store.RunTo`. Another then showed it.

# 942: one request from a peer could hold up a node's stop, and so a recovery

**How it showed.** A node's archive had 200 blocks and no certificate, on a disk that took a second for each read. A peer asked for the run that ends at the last. Closing the node's mesh then took 196 s of virtual time. It was not tried with whole nodes.
A node closes its mesh to stop, and to start over, as it does when it is given an order to recover. So a lying member could keep an honest node out of a recovery for as long as that one answer took.

**Cause.** To answer, a node hashes every block since the certificate before the run, and nothing interrupted that. It is usually about a megabyte. But a node that fetched an epoch backwards, as after an accepted loss, has [no certificate in all of it](920-judging-a-handover-hashes-a-whole-epoch.md).

**Fix.** The work ends when its link does: when the caller has gone, or the mesh closes.
It is not bounded, since honest peers need those blocks. While a node runs, it holds up neither blocks nor reads: it keeps no lock, only the committee and its invited nodes may ask, and each has one such request answered at a time.

**Test.** `TestAPeerThatAsksForARunHoldsUpNeitherBlocksNorTheNodesStop`. Without the fix, the block is saved at once, and the stop waits.

**Cost.** None. A liar can still keep one core of such a node hashing, and its disk reading.

**Tester.** The fix was taken out, and its test failed for the stated reason. Three real nodes with 197 MB of uncertified blocks, and 0.1 s added to each read of the archive, were stopped with SIGTERM while they hashed for an emptied peer: they exited in 14 to 17 s, where reading the whole stretch would take minutes. The stop is not at once on such a disk, since two seconds in, all three were still in the scrubber's reading of a file, and two were still in the run. With the index's reads slowed as well, none stopped in 40 s; the two whose stacks were read were waiting for the index to close, and not for the run.
