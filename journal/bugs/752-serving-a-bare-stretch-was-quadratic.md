Status: fixed

Found by: the model that tested the operator's tools, at a0af2978.

# 752: after an accepted loss, fetching the archive cost its peers the square of its size

**How it showed.** Four nodes were emptied in turn after an accepted loss. To serve an archive of 431 MB, the peers then read 15 to 20 GB, where they had read 550 MB before. It showed on three ledgers of three.
Every fetch finished at those sizes. By extrapolation, one of a year's archive never would.

**Cause.** A node that fetches the blocks from before an accepted loss keeps no certificates for them but the handovers' ([114](114-lost-history-fed-to-a-node.md)). To serve a run of them, it hashed every block from the epoch's start, and did so again for each run.

**Fix.** As it hashes, the store remembers the hash at the end of each file of the archive, and the next run starts from the nearest. A request that times out keeps what it has worked out, so the next goes further.

**Tests.** `TestServingAStretchWithNoCertificatesBackwardsReadsItOnlyAFewTimes`. In the tester's script, with an archive of 197 MB, the peers now read 738 MB, where they had read 2,956.

**Cost.** A hash and a height in memory for each 16 MiB of such a stretch. They are not saved, so after a restart a node reads the stretch once more.

**Tester.** The fix was taken out, and its test failed for the stated reason. Four real nodes with an archive of 197 MB were emptied in turn after an accepted loss: the peers read 629 to 770 MB for each of five fetches, where the finder saw up to 2,956 MB, and against 254 MB before the loss. A further fetch, from peers that had just restarted and one of which had a flipped bit in that stretch, finished in 10 s and passed `audit`. No larger archive was tried.
