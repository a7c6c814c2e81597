Status: fixed

Found by: a model that tested the fix of bug 2302.

# 2480: A mirror whose last block was damaged could not serve the minute before it

**How it showed.** With one flipped bit in block 16, a mirror kept 15 blocks, but could prove only 9. After a loss of every node's disk, the recovery would have given up the other six.

**Cause.** Each fetch's certificate took the place of the one before. So one certificate, which is useless without its own block, vouched for up to a minute of blocks.

**Fix.** A mirror keeps the certificates of its last 64 fetches. Damage to its end now costs only the fetches that it touches.

**Cost.** The file that each fetch rewrites is about 30 KB longer. That much stays for good at each restart of the mirror, and in each volume of 16 MiB. No format changed.

**Tests.** `TestAMirrorWhoseEndIsDamagedStillServesEveryBlockBeforeThat` and `TestAMirrorProvesItsLastBlocksAndKeepsFewOtherCertificates` in `internal/store`.
