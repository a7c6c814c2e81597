Status: fixed

Found by: the outside check of the commands, seed 30201.

# 330: A second try says `not_allowed`, though the first was carried out

**How it showed.** In `checks/commands`, seed 30201, `account reinstate` was carried out and its answer lost. The threshold rose to three, and the same command was told only that it takes three stewards.

**Cause.** Since [302](302-a-correction-sends-the-mistake.md), a command keeps no record of an earlier try, and the ledger knows none by name unless it moves money.

**Fix.** Keys that were enough until less than a day ago get `stewards_changed`, which says that an earlier try may have been carried out and that nothing more will come of it. For what has a name, the ledger gives the true answer.
We weighed answering `repeated` if the setting holds. But too few stewards cannot void an opposite order that a node holds back, so that exit status could be false.

**Tests.** `TestLong_ASecondTryAfterTheThresholdHasRisenDoesNotDenyTheFirst`. The check changed too: after a try that got no answer, it takes `stewards_changed` as leaving that try open.

**Cost.** The steward must look at the setting.

**Second reader.** Its test failed with the fix taken out. The change to the check was read: it excuses `stewards_changed` only after a try that got no answer, where the outcome is indeed unknown.
