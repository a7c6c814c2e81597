Status: fixed

Found by: a model, in [the review of the last changes](../review-of-the-last-changes.md).

# 3813: A device that gave way to refills reported zeros

**How it showed.** Such an exchange returned no error, no credit and no waiting receipts. The wallet works out from those figures whether it carries less than its member asked for, so it would have dropped that warning. That last step we only read.

**Fix.** The result has the device's own figures, as that of any return without a refill does.

**Test.** `TestAPayeeThatGivesWayStillReportsItsOwnFigures`, in `client`.
