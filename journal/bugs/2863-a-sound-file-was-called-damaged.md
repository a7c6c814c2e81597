Status: fixed

Found by: a model that tested what a device stores.

# 2863: A file that could not be deleted was kept for good, as damaged

**How it showed.** Deleting files failed with `EIO` during an upgrade from 2.0.0. The folder was left with `sales.version2.damaged-…`, a whole and sound copy of the old table, which nothing ever deleted.

**Cause.** A file that could not be deleted was set aside, whatever the error, in case a folder was in its place.

**Fix.** Only such a folder is set aside. After any other error the file keeps its name, and the next command deletes it.

**Cost.** A disk that renames files but deletes none can no longer replace a damaged copy of the table.

**Test.** `TestAFileThatCannotBeDeletedIsNotCalledDamaged`, in `device/folder`.
