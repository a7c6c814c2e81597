Status: fixed

Found by: a tester, at 0442c302. It came from this round's fix of [bug 4192](4192-the-clerk-could-not-check-old-numbers.md).

# 4421: The clerk cannot import the same file again in the console

**How it showed.** In another browser, a file with old numbers was refused as imported before, so the clerk could not get its invitations back.

**Cause.** The check did not ask whether this very import had brought those numbers.

**Fix.** It makes the orders that the file would give, and passes over those that the ledger has carried out, as the approval does.

**Test.** `TestAClerksSameFileWithOldNumbersGivesTheSameInvitationsInAnotherBrowser`.

**Cost.** One more question for each part that has a number in use.
