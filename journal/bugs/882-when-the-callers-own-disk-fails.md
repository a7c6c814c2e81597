Status: fixed

Found by: the model that held a record to every promise, at a0af2978.

# 882: three faults of the command line when its own disk fails

**How it showed.** On a real file system that was shut down, or whose fsyncs failed one at a time:

- `export` exited 0, and after a power cut its file was gone. It may be the last copy of the books.
- `account open` failed to sync its new key's folder. Run again, as its help says, it failed with `file_exists`, and the key opened nothing.
- A power cut just after `charter keygen` left a second, hidden name for the secret key, which outlived moving or deleting it.

**Cause.** `export` synced nothing. `account open` removed the key's order after any failure, though the key was there by then. And a key's temporary name was removed only after its folder's sync.

**Fix.** `export` syncs its file and its folder. The order is removed only if somebody else's file has the key's name, and a run that goes on with a key first syncs its folder. The temporary name goes before the sync.
The picture of `--qr-file` is still not synced, since `tallyline receipt` draws it again.

**Tests.** `TestAStreamedFileIsDurableOrElseRemoved` and `TestAKeyOutlastsAPowerCutUnderNoNameButItsOwn` watch the syncs, and `TestOpeningGoesOnWithAKeyWhoseFolderFailedToSync` fails one.

**Cost.** An export waits for the disk once, at its end.

**Tester.** A second tester failed 13 system calls of `account open`, one at a time, and four fsyncs of `replace-recovery`, on real programs: each ended, at once or when run again, with a key that opens its account. `export` failed and left no file when either of its fsyncs failed, and would not overwrite one. The three tests fail with the fixes taken out; no power cut was tried again.
