Status: open

Found by: a tester, at e5629717.

# 4368: A command that is paused stops the shop

**How it showed.** A treasurer ran `sync` on the folder that `serve` was using, and pressed Ctrl-Z. The service answered no call and logged nothing, and `balance --timeout 2s` hung too, until the command was resumed.

**Cause.** Each program waits for the folder's lock with no deadline, and a paused one keeps it. The lock cannot be taken away, since its holder may be halfway through a write.

**What is left to try.** Put off Ctrl-Z while the lock is held. Give the wait a deadline, and an error that says that another program has the folder. No fix has been tried yet.

**Test.** `TestLong_ACommandDoesNotWaitInSilenceForOneThatIsPaused`, which is expected to fail.
