Status: fixed

Found by: the tester of the operator's tools, at a0af2978.

# 887: an export that was killed left part of the books under their name

**How it showed.** An export was cut off by a hang-up. Its file passed `hledger check --strict`, since the assertions of balances come last. `tallyline verify` refused it. Another tester then cut twelve exports short, and nine passed that check.

**Cause.** The journal was written straight to its name, and removed only if the command lived to see a failure.

**Fix.** It is written to a file whose name ends in `.unfinished`, and renamed once it is whole and synced.

**Tests.** `TestAStreamedFileHasItsNameOnlyOnceItIsWhole`.

**Cost.** A killed export leaves that file, which is as private as the books, for the steward to delete.
