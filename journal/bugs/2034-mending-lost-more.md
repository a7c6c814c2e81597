Status: fixed

Found by: a model that reviewed the design of what a device stores.

# 2034: mending a table could lose more than the damage had

**How it showed.** By reading: one bad page lost a browser's whole table, a passing error was taken for damage, and mending a large table took quadratic time.

**Cause.** Mending copied whatever it could read of one copy into a new table, in one transaction.

**Fix.** [The table is now kept twice](../two-copies-of-the-table.md), in checksummed pages, and either copy is made again from the other. That copies pages, in steps. A table counts as damaged only if neither copy can be read and trying again cannot help.

**Tests.** `TestAWalletKeepsItsReceiptsThoughAnyPageIsDamaged`, in `device`. `TestAPassingErrorIsNotTakenForDamage`, in `device/folder`. `TestLong_FrozenWalletOfVersion2OpensWholeAndGoesOnTrading`, in `web`, which damages each copy in a browser.

**Cost.** See the design's page.
