Status: fixed

Found by: a model that read `restore`, and then shown in a test.

# 286: A `restore` that stopped at a damaged old block copied no certificates

**How it showed.** In a test of the archive, a copy that failed at a damaged block in an older file had the blocks before it, and no certificate for any of them.
By reading, a node that is started on such a folder can serve none of them as certified, which could hold up a recovery that has no better archive. That was not tried with running nodes.

**Cause.** Certificates were copied only after every block had been.

**Fix.** The blocks that were copied get their certificates, whatever stopped the copy. It still fails, and says why.

**Test.** `TestACopyThatStopsAtADamagedOldBlockHasTheCertificatesBeforeIt`.

**Cost.** None.

**Tester.** On four real nodes with a 17 MB archive, a backup was damaged in its older file: `restore` failed, named the block, and left certificates in the new folder. A node that was started there caught up, and the committee gave the right balance with another node stopped. The test fails without the fix. A recovery that rests on such a folder alone was not tried.
