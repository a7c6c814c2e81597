Status: open

Found by: a model that tested [the two copies of the table](../two-copies-of-the-table.md) on the real programs.

# 2248: a log from before the upgrade erases the table

**How it shows.** The `log` of release 1.0.0 is put back into a folder that has been upgraded. Both copies of the table are deleted with no notice, and a receipt can be accepted a second time.

**Cause.** The device takes the table for what an interrupted upgrade left, and begins the upgrade again.

**Fix.** None has been tried. The table could record that its upgrade finished.

**Test.** `TestALogFromBeforeTheUpgradeErasesNoTable` is expected to fail.
