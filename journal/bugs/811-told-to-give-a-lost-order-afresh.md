Status: fixed

Found by: a model, as second reader of the fix of 712.

# 811: A steward was still told to give a lost order afresh, with no warning

**How it showed.** In tests, as in [712](712-no-warning-of-a-lost-draft.md), by two other ways. `order show` and `order sign` gave no warning of a file from before an accepted loss, unless its very epoch was lost.
And if the nodes went back with no new epoch, the console showed the draft with the name of whoever has its number now. Either way the refusal said to give it afresh, which would give it for the wrong member.

**Cause.** The fix of 712 was made in the console alone, and goes by the handovers. Only the ledger can tell that a roll is another history's.

**Fix.** The commands warn by the console's rule. Every refusal as `superseded` says to check whose the numbers are now.

**Tests.** `TestASignerIsWarnedOfAFileFromBeforeAnAcceptedLossAndOfNoOther` and `TestAStewardIsToldToCheckTheNumbersOfADraftFromAnUnnoticedLoss`. Both failed without the fix.

**Cost.** None.

**Second reader.** The commands' test failed without the fix. A direct command never showed that refusal, but signed again: [862](862-a-direct-order-is-signed-again-after-a-loss.md).
