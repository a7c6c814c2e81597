Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2512: the old number `'71` was not 71

**How it showed.** A spreadsheet keeps a number as text with an apostrophe in front, and some save that apostrophe. A member who had moved in as 71 could move in again as `'71`, and a search for 71 did not find `'71`.

**Cause.** Old numbers were compared without zeros in front and marks between thousands, but with every other sign.

**Fix.** An import also sees through `'71`, `="71"` and `#71`, and through `71.0`, which version 2 stored. From version 3 of the rules, a search sees through the first three. The number is stored as it was typed, since an import that an earlier release began can be finished only with the same rows.

**Cost.** `#71` and `71` cannot be two members.

**Tests.** `TestAnOldNumberIsKnownHoweverItIsSpelt` in `app/steward`, and `TestAnOldNumberIsFoundWithOrWithoutItsZeros` in `internal/ledger`.
