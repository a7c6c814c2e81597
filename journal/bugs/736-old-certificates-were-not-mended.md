Status: fixed

Found by: the model that attacked the fixes of the node, from a lead of the core's tester.

# 736: two kinds of damage to an old file of certificates were never mended

**How it showed.** With a bad sector in an old file that held a handover's certificate, the node stopped at every start: four times of four.
And if an archive file was deleted and its certificates were damaged, `audit` failed for good, while it said that a running node would mend that. Nothing was lost, and removing the file was a way on.

**Cause.** A file of certificates that could not be read was an error, where any other damage to it is passed over, and each start keeps the handovers' certificates again.
The scrubber cleared only the certificates of files that are there, and a lost file's blocks are mended into the one before.

**Fix.** A bad sector in any but the newest file of certificates is damage like any other. The scrubber clears every such file within the heights that it checks.

**Tests.** `TestAnOldFileOfCertificatesThatCannotBeReadIsWrittenAfresh` and `TestTheDamagedCertificatesOfAVolumeThatWasLostAreClearedAway`.

**Cost.** A read that fails only once still drops the old certificates after that sector. Later ones prove the same blocks. The scrubber lists the archive's folder every 10 s.

**Tester.** On real programs, the finder's script now passes: a node with a bad sector in old certificates becomes ready, and a deleted file with damaged certificates passes `audit` after mending. A read error that later passed made the node empty that file, as the cost says, and the node and its backups still passed `audit`. One cost is not on the page: `backup` now exits 0 when it cannot read an old file of certificates, and later backups do not add them, though the copy still passes `audit` and restores. Both tests fail without the fix, as stated.
