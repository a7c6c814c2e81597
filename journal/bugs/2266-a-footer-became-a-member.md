Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2266: a footer or a stale subtotal became a member

**How it showed.** `Total North,350` below limits of 100 and 200 opened an account. So did `Sum,350`, `Count,2`, `2 members,300` and `Carried forward,300`.

**Cause.** The word total was enough for a large limit only at the end of a name, and the only other footer that was known was `Average`.

**Fix.** A name with that word anywhere is refused if its limit is above that of the row before, unless the row has an old number or two other rows have the same limit. The usual footers are known by their whole names. [2269](2269-a-subtotal-that-looks-like-a-member.md) has what is left.

**Cost.** A business such as `Total Gas`, with an unusual limit and no old number, may have to be moved to the top of the list.

**Tests.** `TestAFooterOrAStaleSubtotalOpensNoAccount` in `app/steward`.
