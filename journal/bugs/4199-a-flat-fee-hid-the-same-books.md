Status: fixed

Found by: a tester, at e5629717.

# 4199: The same books come twice after a flat fee, with the names written another way

**How it showed.** A list of 13 balances came in. It was written out again with surnames first, initials, and 1.00 off each balance, and came in again with `--ref` and `--namesakes`.

**Cause.** Lists are compared by their names and by their balances ([2820](2820-a-new-reference-brought-balances-again.md)), and both had changed.

**Fix.** A list is also refused if three quarters of the balances that it has only once, and at least five, differ from an earlier list's by one and the same amount, and each such pair of names shares a word. [4200](4200-books-that-share-nothing-come-twice.md) is what remains.

**Tests.** The cases `after a fee` and `others, as far apart` of `TestFurtherBooksAreComparedWithEachEarlierList`.

**Cost.** Two more sorts of each list.
