Status: fixed

Found by: models that read the journal and the documents of 2.0.0.

# 2077: An export held up syncs, and the upgrade dropped old notes

**How it showed.** During an export of 3 million accounts, the worst sync took 504 ms, against 106. Separately, after the upgrade from 1.0.0, payments older than a device's window lost their requests' notes, and the changelog left out some steps of that upgrade.

**Cause.** The export synced its file of 1.2 GB all at once, to a disk that the nodes shared.

**Fixed.** The export syncs every 2 MiB. In [two runs](../walks.md), the worst sync took 73 and 87 ms, and the export took about as long as before.

The upgrade did copy every note, but as a request with no payment, which the table forgot a grant's lifetime later. The notes of 1.0.0 are now kept for good, as that release kept them, and a search beyond the window shows them. The changelog has the missing steps.

**Cost.** Each such note stays in the table, with about 40 bytes of key.

**Tests.** `TestALargeFileIsSyncedAsItIsWritten` in `internal/platform/keyfile`, and `TestTheNotesOfTheFirstReleaseOutliveTheWindow` in `member`.
