Status: open

Found by: models that reviewed the design and the table of sales.

# 2035: a move could lose the device, a held file stopped it, and an upgrade begins again

**Still open.** An upgrade that is cut off begins again. Nothing is lost, but a busy wallet of release 1.0.0 must stay open for minutes. Resuming was not tried, since the steps of the copy share state that is not stored.
`TestAnUpgradeThatIsCutOffAgainAndAgainStillFinishes`, in `member`, shows it.

**A move, fixed.** `device move` made several folders, synced only one, and then deleted the old log. Each new folder is now synced, and so is each that is made for a key.
The tests are `TestAMoveSyncsEachFolderThatItMakes`, in `cmd/tallyline`, and `TestAKeyOutlastsAPowerCutUnderNoNameButItsOwn`, in `internal/platform/keyfile`.

**A held file, fixed.** bbolt waited for ever for its lock on `sales.db`, and a file that could not be opened failed every sync. The table's files now have no lock but the folder's, and one that cannot be opened is [made again from the other](../two-copies-of-the-table.md).
The test is `TestAFileThatIsHeldOrCannotBeOpenedStopsNothing`, in `device/folder`.

**Cost.** One sync for each new folder.
