Status: fixed

Found by: the tester of the clients, as a lead.

# 843: an app failed every `Refresh` once its open history was deleted

**How it showed.** The folder `history` was deleted while a Go program had it open. `Refresh` then failed with "no such file or directory". The command line opens it afresh for each command.

**Cause.** A cache's folder was made only when it was opened.

**Fix.** Taking the lock makes a cache's folder again if it is gone.

**Tests.** `TestAHistoryThatIsDeletedWhileItIsOpenIsFetchedAgain`.

**Cost.** None.
