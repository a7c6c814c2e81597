Status: fixed

Found by: not recorded. It showed in tests like that of 720.

# 711: A file of limits, and the proof against a device, were refused from an old height

**How it showed.** In tests, as in [720](720-a-steward-is-told-that-a-new-account-is-unknown.md). While nodes showed an older certificate, a file of limits for an account that had just been opened was refused, since "no member has the account".
A steward who asked why a device had just been barred was told that there was no such barred device. Neither was tried with running nodes.

**Cause.** Both were judged as of a height that may lag ([404](404-stale-reads.md)).

**Fix.** Before a file is refused, the account that the list lacks is asked for by itself, and 720 holds for that. A node denies a proof only if its newest block has none, and otherwise says `stale_height`.

**Tests.** `TestAFileOfLimitsIsNotRefusedForAnAccountThatHasJustBeenOpened` and `TestABarredDeviceIsNotDeniedFromAnOlderHeight`. Both fail without the fix.

**Cost.** One more read for each such line.

**Second reader.** Each test failed with its half of the fix taken out. By reading, the client asks again on `stale_height`, and the order that follows a preview names a block that has the new account.
