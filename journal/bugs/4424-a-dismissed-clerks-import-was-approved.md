Status: fixed

Found by: a tester, at 0442c302. It is older than this round, and the fix of [bug 4190](4190-a-repeated-order-kept-its-secret.md) missed it.

# 4424: A proposed import is approved after a clerk who knows its secret has left

**How it showed.** The clerk ran an import with `--invite` that a steward had proposed, and was dismissed. A second steward approved it, and the clerk accepted an invitation and spent 900.00.

**Cause.** Only the import's folder records the clerk, and an approver does not have it.

**Fix.** Under version 5, a clerk's leaving supersedes every order that opens accounts, as a steward's does. The command that made it then draws new keys if that clerk had run it. [Bug 4426](4426-a-clerk-knows-the-stewards-invitations.md) is what remains.

**Tests.** `TestTheStewardsOpeningDoesNotOutliveAClerkWhoMayHaveSeenItsKeys`, and `TestLong_AProposedImportIsNotApprovedOnceAClerkWhoHasSeenItHasLeft` in `e2e`.

**Cost.** An opening or an import that waits when the clerk is dismissed or replaced must be signed again. Appointing the first clerk, or the same one again, costs nothing.
