Status: open

Found by: a model that tested [the two copies of the table](../two-copies-of-the-table.md) on the real programs.

# 2246: the twin of an earlier table displaces the present one

**How it shows.** A till once lost both copies, and went on trading. Somebody then puts back the old `sales.twin`. The good `sales.db` is set aside, with the notice `unreadable`.

**Cause.** If the two copies belong to different tables, the twin always wins.

**Fix.** None has been tried. The log could name its table.

**Test.** `TestAnEarlierTablesTwinDoesNotDisplaceTheTable` is expected to fail.
