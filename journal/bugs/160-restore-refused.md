Status: fixed

Found by: a model, as second reader of the fix of 104.

# 160: `restore` refused a backup whose handovers were damaged

**How it showed.** With a backup's `data/handovers` cut short, `restore` copied no block, and said to start the node again. The backup may have the last copy of the archive, and any peer has the handovers.

**Cause.** [Bug 104](104-backup-spoiled.md)'s fix makes a backup fail if its blocks lack their handovers. `restore` is the same code.

**Fix.** `restore` takes the handovers that verify, and does not insist on them.

**Test.** `TestABackupWhoseHandoversAreDamagedCanBeRestored`, in `cmd/tallyline-node`.

**Cost.** None.

**Second reader.** The test failed with the fix taken out. By reading, `restore` still refuses a folder with another history's handovers.
