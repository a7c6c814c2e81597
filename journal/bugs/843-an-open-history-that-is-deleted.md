Status: fixed

Found by: the model that tested the clients, as a lead.

# 843: an app failed every `Refresh` once its open history was deleted

**How it showed.** The folder `history` was deleted while a Go program had it open. `Refresh` then failed with "no such file or directory". The command line opens it afresh for each command.

**Cause.** A cache's folder was made only when it was opened.

**Fix.** Taking the lock makes a cache's folder again if it is gone.

**Tests.** `TestAHistoryThatIsDeletedWhileItIsOpenIsFetchedAgain`.

**Cost.** None.

**Tester.** A Go program synced with seven real nodes about 200 times while its history was deleted at random moments. Five syncs failed, the rest succeeded, a request that it had paid was never paid again, and the history was whole at the end. With the fix taken out, the test fails with "no such file or directory". The cost is not quite none: if the device's whole folder is moved away while it is open, an empty one is made in its place (bug 849).
