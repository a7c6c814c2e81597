Status: fixed

Found by: a model that tested the fix of bug 2302.

# 2480: A mirror whose last block was damaged could not serve the minute before it

**How it showed.** With one flipped bit in block 16, a mirror kept 15 blocks, but could prove only 9. After a loss of every node's disk, the recovery would have given up the other six.

**Cause.** Each fetch's certificate took the place of the one before. So one certificate, which is useless without its own block, vouched for up to a minute of blocks.

**Fix.** A mirror keeps the certificates of its last two fetches, so that damage costs only the last fetch, which is about a fifth of a second. We tried 64, to outlast a whole bad sector too, but a mirror is held to keeping about as few certificates as a node.

**Cost.** One more certificate for each volume, and for each restart of the mirror. No format changed.

**Tests.** `TestAMirrorWhoseLastBlockIsDamagedStillServesEveryOther` and `TestAMirrorProvesItsLastBlocksAndKeepsFewOtherCertificates` in `internal/store`.
