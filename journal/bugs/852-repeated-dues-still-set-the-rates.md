Status: fixed

Found by: a model that read the changes to the documents.

# 852: a repeated order for dues still set the rates

**How it showed.** cli.md and console.md promised that a second order under one reference does nothing. For dues it set the rates, and so could undo a later order.
The fix of [762](762-dues-changed-while-nothing-was-said-to-be-done.md) changed the words and not the ledger.

**Cause.** A review had found that `levy set --now`, run again, said "done" while other dues were in force. The ledger was made to fit that message. But rates can always be corrected by an order that charges nothing.

**Fix.** The ledger's repeat changes no rate. The share of sales is now among the terms of the name, so another share gets `name_used`, as another monthly amount does.
The programs say that no rate was changed and how to change them, and the command does not print the order's rates as done. The documents have their promise back.
The stewards' repeat still voids earlier orders for the dues that have not been carried out, as [871](871-one-stewards-repeat-of-the-dues.md) needs.

**Tests.** `TestDuesUnderAUsedNameChangeNoRate`, `TestDuesUnderAUsedReferenceChangeNoRateAndSaySo` and `TestLong_DuesThatAreRunAgainAreChargedOnceAndUndoNoLaterOrder`.
The last two replace tests that demanded the broken promise. They still demand one charge, a true message, and rates that can be corrected.

**Cost.** Version 1 of the rules changed in place, and so did a recall's `terms` for dues with a share. A history in which such dues were charged under a reference, or in which a repeat set the rates, does not replay alike under both builds.
A steward who wants other rates after a charge gives one more order.

**Tester.** On seven real nodes a repeat changed no rate and charged nothing, whether it came directly, as a proposal, in a file, from the console or after all nodes were killed, and the outside check of commands held; the ledger's test and the long test fail without the fix. Both replaced tests were wrong, since they demanded that a command which is run again undo a later order, against O4 and the guide, and their replacements demand as much and more.
Of the saved promises it breaks only N11's "old blocks replay for ever", as its cost says and as is allowed before a release: a history in which a repeat had set the rates failed its audit and stopped the upgraded node, though only at a later block that showed the difference. A history with one charge and a share, and no checkpoint, replayed alike, so the cost overstates that.
"The documents have their promise back" is not wholly true: dues with no monthly amount ignore their reference ([856](856-dues-with-no-monthly-amount-ignored-their-reference.md)), a proposal, a file and the console still advise a new reference ([858](858-advice-that-charged-the-dues-again.md)), and a repeat that "does nothing" voids a correction that waits ([859](859-a-repeat-of-the-dues-voids-a-waiting-correction.md)). With `--json` a repeat again says `done`, with `repeated`, while other rates are in force.

**Later.** The command is no longer called a repeat while other rates are in force: see [4194](4194-new-dues-were-called-done.md).
