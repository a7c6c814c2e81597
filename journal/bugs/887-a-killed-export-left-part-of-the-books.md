Status: fixed

Found by: the model that tested the operator's tools, at a0af2978.

# 887: an export that was killed left part of the books under their name

**How it showed.** An export was cut off by a hang-up. Its file passed `hledger check --strict`, since the assertions of balances come last. `tallyline verify` refused it. Another tester then cut twelve exports short, and nine passed that check.

**Cause.** The journal was written straight to its name, and removed only if the command lived to see a failure.

**Fix.** It is written to a file whose name ends in `.unfinished`, and renamed once it is whole and synced.

**Tests.** `TestAStreamedFileHasItsNameOnlyOnceItIsWhole`.

**Cost.** A killed export leaves that file, which is as private as the books, for the steward to delete.

**Tester.** Twelve exports of 3,000 accounts got SIGKILL, SIGHUP, SIGINT or SIGTERM at three points, and three more had a failed sync or rename: the final name was either absent or verified, and where it was absent the export could be run again. Of three exports to one name at once, one succeeded and was whole; an existing file and a dangling link were refused. The test fails without the fix. A name of 240 bytes is now too long (807d).
