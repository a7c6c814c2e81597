Status: fixed

Found by: the model that attacked the fixes of 734, 748, 767 and 887.

# 807: four small things that other fixes left

**How it showed, and the fix of each.**

- `restore` was silent if a backup's newest file was cut in the middle and its certificates were missing, as an interrupted copy leaves it. [734](734-restore-of-a-backup-that-was-cut-short.md) went by the certificates. It now also fails on a last block that is cut short.
- An export to a name of 240 bytes failed, since [887](887-a-killed-export-left-part-of-the-books.md) made the unfinished file's name from it. That name is now short.
- The console told every steward to choose a doubted import's file again, which works only for its drafter. It now tells the others to import those who have no account from a new file.
- The test of [748](748-exit-0-with-the-answer-kept.md) had stopped demanding, in one case, that a success never says to run the command again. It demands that again.

**Tests.** `TestRestoringSaysIfTheBackupHasLostItsEnd` and `TestAStreamedFileHasItsNameOnlyOnceItIsWhole` have the first two cases. The console's words have no test.

**Cost.** Restoring from a backup that was itself killed in mid-block now exits 1, though the new folder can be used, as the message says.
A backup that has lost whole files of blocks with their certificates is restored as far as it goes, and `restore` can only give its height.

**Tester.** On real programs `restore` now fails on a backup cut in mid-block whose certificates are missing or empty, and is still silent on an empty archive folder, as the cost says. A backup whose own writing was cut off passes `audit` but makes `restore` exit 1; the restored node started and caught up. Both tests fail without their fixes, and the changed ones are stricter than before: the test of 748 demands the same in more cases, and the test of the export still catches an unfinished file that is left behind. The console's new words were only read.
