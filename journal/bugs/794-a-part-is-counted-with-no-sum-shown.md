Status: fixed

Found by: the model that attacked the fixes of 761, 765 and 766, at 3ab39872.

# 794: An honest receipt was called counted already, though the till had never told of it

**How it showed.** Pat paid 5.00 and Tom 3.00 of a request with no amount, and all synced. Pat's receipt was good, with no sum. Tom's then got `wrong_till`.

**Cause.** The fix of [765](765-one-bill-is-paid-in-full-again-and-again.md) noted a bill's parts as counted whenever it added them up. But the command line and the wallet decide afterwards whether to show the sum.

**Fix.** Adding up notes nothing. Each of the two calls `Received.Showing` once it has decided to show the sum.

**Tests.** `TestAPartIsDoubtedOnlyIfTheTillHasShownASumWithIt`, `TestAPartIsNotCountedByAScreenThatShowsNoSum`.

**Cost.** None. The parts are noted just before the sum is shown, so a program that dies in between still errs towards a doubt.

**Tester.** On seven real nodes, both receipts for a request with no amount were good, on the command line and in Chromium. A part that had been in a sum which was shown was still doubted in both, also after the wallet was reloaded. Both tests fail when adding up counts the parts again. Nothing broke.
