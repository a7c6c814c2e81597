Status: open

Found by: models that read the journal and the documents of 2.0.0.

# 2077: An export held up syncs, and the upgrade drops old notes

**How it showed.** During an export of 3 million accounts, the worst sync took 504 ms, against 106. Separately, after the upgrade from 1.0.0, payments older than a device's window lose their requests' notes, and the changelog left out some steps of that upgrade.

**Cause.** The export synced its file of 1.2 GB all at once, to a disk that the nodes shared. The upgrade copies only the window.

**Fixed.** The export syncs every 2 MiB. In [two runs](../walks.md), the worst sync took 73 and 87 ms, and the export took about as long as before.

**Still open.** The old notes and the missing steps have not been checked again, and no test shows them.

**Test.** `TestALargeFileIsSyncedAsItIsWritten` in `internal/platform/keyfile`.
