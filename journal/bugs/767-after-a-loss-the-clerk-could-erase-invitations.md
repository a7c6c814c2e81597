Status: fixed

Found by: the model that attacked the fixes of 760 and 764.

# 767: after an accepted loss the clerk was again offered to erase a steward's invitations

**How it showed.** A steward's import had survived a loss. To the clerk, in the same browser, it was *May have been lost*, with a button to remove it and no warning. Its invitations were then gone. It showed in two runs of two.

**Cause.** The fix of [760](760-the-console-called-lost-orders-done.md) let anybody remove a doubted order, and to the clerk every order from before a loss is doubted.

**Fix.** Only its drafter is offered to remove a doubted order, as for one that is done. The rule has moved from the page to the console's Go code, where it can be tested.

**Tests.** `TestAfterALossNobodyButItsDrafterIsOfferedToRemoveAPaperWithInvitations`.

**Cost.** A doubted order with no invitations stays in the list, as one that is done does.

**Tester.** In Chromium, after a real accepted loss, a steward and the clerk each looked at five orders: only the drafter of an order with invitations was offered to remove it, and her removal works. The test fails when anybody may remove a doubted order again. A cost that the page leaves out (807b): a steward who chooses the file of the clerk's lost import is shown the clerk's order, which she can neither sign nor remove in that browser.
