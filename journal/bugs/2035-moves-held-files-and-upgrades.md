Status: fixed

Found by: models that reviewed the design and the table of sales.

# 2035: a move could lose the device, a held file stopped it, and an upgrade began again

**An upgrade, fixed.** One that was cut off began again, so a busy wallet of release 1.0.0 had to stay open for minutes. Each transaction of the copy now stores how far it has got, and the next try passes over those steps. A table of 2.0.0 is read again, but only the rows that differ are written.
The tests are `TestLong_AnUpgradeThatIsCutOffAfterEveryTransactionEndsAsAnyOther` and `TestAnUpgradeBeginsAgainIfWhatItHasCopiedIsDamagedOrItsLogIsPutBack`, in `member`.

**A move, fixed.** `device move` made several folders, synced only one, and then deleted the old log. Each new folder is now synced, and so is each that is made for a key.
The tests are `TestAMoveSyncsEachFolderThatItMakes`, in `cmd/tallyline`, and `TestAKeyOutlastsAPowerCutUnderNoNameButItsOwn`, in `internal/platform/keyfile`.

**A held file, fixed.** bbolt waited for ever for its lock on `sales.db`, and a file that could not be opened failed every sync. The table's files now have no lock but the folder's, and one that cannot be opened is [made again from the other](../two-copies-of-the-table.md).
The test is `TestAFileThatIsHeldOrCannotBeOpenedStopsNothing`, in `device/folder`.

**Cost.** One sync for each new folder.
