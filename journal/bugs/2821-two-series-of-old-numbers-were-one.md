Status: fixed

Found by: a model that tested the reading of files.

# 2821: `NO 17` and `NR 17` counted as one old number

**How it showed.** Books whose numbers began with `NR` and a space were refused as imported before, if earlier ones had used `NO`. But `NO17` could move in beside `NO 17`.

**Cause.** [2600](2600-a-labelled-old-number-moved-in-again.md) took both for labels that mean "number", and left them out.

**Fix.** In capitals and before a space, each may be a label or the name of some books. So `NO 17` is still `17` and `No. 17`, and is now also `NO17`, but it is not `NR 17`.

**Cost.** The numbers alone no longer stop a list in which `NO` was changed to `NR`. [2820](2820-a-new-reference-brought-balances-again.md) does.

**Test.** `TestTwoSeriesOfOldNumbersMayLookLikeLabels`, in `app/steward`, fails without the fix.
