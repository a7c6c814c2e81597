Status: fixed

Found by: the model that attacked the fix of 763.

# 769: members who brought their own recovery keys still got second accounts

**How it showed.** An import with the `recovery` column waited for a signature. The same list, with one more member, was imported meanwhile. The first was then run again, and opened each account a second time. It showed in two runs of two.

**Cause.** The fix of [763](763-an-import-that-waited-was-not-checked-again.md) took an account with the right name and key for the import's own. With a member's own key, a duplicate looks just so.

**Fix.** For such a file that counts only once the import has been sent with enough signatures, which its plan now notes beforehand, or the inbox shows that it has begun.

**Tests.** `TestAnImportChecksItsNamesAgainThoughItHasTheMembersOwnKeysOrAnOldResult`.

**Cost.** This fix was not enough, and that of [805](805-sent-is-not-carried-out.md) has replaced it. The test stays.

**Tester.** The finder's case now stops with `duplicates` on real nodes, and the test fails without the fix. The gap that the page admits is real: after one kill between saving the plan and sending, the members got second accounts in two runs of two ([805](805-sent-is-not-carried-out.md)). They also did, in two of two, where the page does not admit it: an import that an accepted loss took keeps its mark of having been sent when it is drafted again. With the column empty, both were refused.
