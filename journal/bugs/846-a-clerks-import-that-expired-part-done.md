Status: fixed

Found by: the model that tested the wallet and the console, as a lead.

# 846: a clerk's import that expired part done gave members second accounts

**How it showed.** The first order of a clerk's import was carried out, and the second expired. The console showed the expired order whenever it was given the file, and said to draft it again.
Once the clerk removed it and gave the file again, the first 400 members got second accounts. On the command line too, the only way on was a new import.

**Cause.** A new import has new recovery keys, by which alone the ledger knows a repeat. A steward is warned of names that have accounts, but the clerk cannot read those.

**Fix.** An import that has expired is drafted again with the same keys, as a void one is. In the console, the keys of a clerk's import follow from the clerk's key and the file, so removing the order does not change them.

**Tests.** `TestAClerksImportThatExpiredPartDoneOpensOnlyWhatIsLeft` and `TestLong_AClerksImportThatHasExpiredGoesOnWithTheSameKeys`.

**Cost.** Whoever has both the clerk's key and the file can make its invitations, with no need of the clerk's browser. Until [849](849-small-things-that-843-to-846-left.md), the console asked that the clerk might still open as many accounts as the whole file has.
As the guides say, the clerk is still not warned of members who have accounts, if the file was changed or the command line's folder was deleted.

**Tester.** On four real nodes, imports of 500 whose expiry was shortened to seconds lapsed after the first 400, and were given again with two keys, as signed files and as proposals: each opened only the last 100. In Chromium, the clerk's same file gave the same invitations in a second browser, but was refused when the clerk's allowance did not cover it all again, and the console still says that removed invitations cannot be made again (bug 849). `order approve` of an import that was drafted again either reports its own accounts as namesakes or checks none (bug 847). With the fix taken out, both tests fail for the stated reasons.
