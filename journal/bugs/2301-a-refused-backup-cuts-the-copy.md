Status: fixed

Found by: a model that tested the operator's tools.

# 2301: A refused backup cut the copy in half

**How it showed.** A backup had a flipped bit, and its node had been emptied. `backup` said that the copy was left as it was, but had cut off 15 of its 35 blocks, and their certificate.

**Cause.** The copy was opened for writing, which cut it at the damage, before it was compared with the source.

**Fix.** The comparison only reads, and comes first. With [one decision on where an archive ends](../where-an-archive-ends.md), it counts the blocks after the damage, and any that the copy has lost from its end.

**Cost.** The copy's newest volume is read once more.

**Tests.** `TestADamagedBackupIsNeitherCopiedShortNorCutByARefusalAndIsMended` in `cmd/tallyline-node`.
