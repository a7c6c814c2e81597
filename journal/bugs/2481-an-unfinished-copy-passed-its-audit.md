Status: fixed

Found by: a model that tested the fix of bug 2300.

# 2481: The short copy that a failed backup left passed its audit

**How it showed.** A first backup stopped at a damaged block, with 10 of 16 blocks, and said so. `audit` then called the copy `ok`.

**Cause.** What had been copied was a sound archive, and nothing in the folder said that more had been meant.

**Fix.** A new copy has the file `UNFINISHED` until a `backup` or `restore` into it succeeds, and `audit` fails while that is there. A node or a mirror removes the file, since it fetches the rest itself. `restore` and `backup` from such a copy take all that it has, and then fail, as they do at damage. The first fix lacked that, which a model that tested it found.

A folder that once held a whole backup still passes after a later run has failed. It is as good as it was, and the audit prints the time up to which it is proved.

**Cost.** One empty file, which older releases ignore.

**Test.** `TestACopyThatWasNeverFinishedFailsItsAudit` in `cmd/tallyline-node`.
