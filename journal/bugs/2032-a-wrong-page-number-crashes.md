Status: fixed

Found by: a model that reviewed the design of what a device stores.

# 2032: one wrong page number crashed every command

**How it showed.** `pay`, `sync`, `status` and `bills` died with a stack overflow.

**Cause.** bbolt follows the numbers in its pages unchecked, and a page that named itself sent it round for ever.

**Fix.** [The table is now kept twice](../two-copies-of-the-table.md), in checksummed pages, and either copy is made again from the other. A page is checked before it is read, and devices no longer use bbolt. The upgrade reads the old file with a small reader that visits each page once.

**Tests.** `TestLong_RandomDamageToBothCopiesOfTheTableIsNeverSilent` and `TestLong_DamageToTheFrozenShopsTableIsNeverSilent`, in `member`.

**Cost.** See the design's page.
