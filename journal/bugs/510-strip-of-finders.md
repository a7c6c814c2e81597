Status: fixed

Found by: the review of 13a9591.

# 510: A small picture hung the wallet

**How it showed.** A long strip of finder patterns took 20 s in a test, outside the browser.

**Cause.** The bound on finders was checked only between rows, and every three are compared.

**Fix.** It is checked for each finder. A picture file's long side is bounded too.

**Tests.**

- `TestAStripOfFindersTakesNoLongerThanAnyOtherPicture`
- `TestLong_AStripOfFindersDoesNotHoldUpPaying`

**Cost.** None.

**Second reader.** With the bound taken out, the picture took 48 s on a busy machine, and its test failed. The rest of the search for finders was read, and is bounded.
