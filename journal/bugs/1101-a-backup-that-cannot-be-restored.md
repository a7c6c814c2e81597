Status: fixed

Found by: damaging a backup in six ways, and running the daily command again, at ded9d1a5.

# 1101: `backup` reported success over a backup that could not be restored

**How it showed.** With an older file of the backup damaged, emptied or deleted, `backup` exited with 0. `restore` then got 1 to 17 of 93 MiB.

**Cause.** It compared only the backup's last block, and added what came after.

**Fix.** It reads every volume, mends damage from the node by the code with which a node mends from its peers, and adds any certificate that is missing. If the node has the same damage, it fails.

**Cost.** Each run reads the whole backup. Comparing only the files' sizes would have missed a flipped bit.

**Test.** `TestCopyingAgainMendsTheCopyOrFails` in `internal/store/archive`.
