Status: fixed

Found by: a model that tested the clients, and one that tested the core.

# 2262: a statement's cursor meant another place on a till for staff

**How it showed.** A purchase and a refund were confirmed in one block. The till's cursor, given to the office, brought the refund again. The office's cursor, given to the till, never brought it.

**Cause.** A cursor counted the lines that its reader had seen at a height, and a till for staff is shown fewer.

**Fix.** A cursor also carries a digest of those lines. A reader whose lines differ gets `bad_cursor` before any line is given. A flag for the kind of reader would have refused cursors that are sound, and would have missed a change in what a till is shown.

**Cost.** A cursor is up to 11 characters longer, and version 2's programs refuse it. Version 2's cursors have no digest, so they work as they did, unchecked, until the next line replaces them.

**Tests.** `TestABookmarkGivesEachLineOnceOrIsRefusedWhoeverReadsOn` in `client`.
