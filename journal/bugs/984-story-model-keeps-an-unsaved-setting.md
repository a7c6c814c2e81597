Status: fixed

Found by: the stories, seed 9857740.

# 984: The stories' model kept a setting that was never saved

**How it showed.** Story 9857740 broke `leaves_no_trace`. A device was set to carry 5000, in a sync that reached nobody. It was then set to carry 50, and the power failed at that very write.
Its next request, a fetch, told the ledger 5000. The model expected 50.

**Cause.** The model was wrong. It took a setting as made before the device had saved it. The write was lost and the call failed, so 5000 was still the member's setting, and the fetch left no trace of its own.

**Fix.** If the power fails before a trip's first message, the model takes the new setting only if the restarted device has it. Otherwise it keeps the old one. After any other trip it takes the new one, as before.

**Tests.** `TestTheModelKeepsASettingOnlyIfTheWriteThatLostPowerDid`, and `TestTheModelJudgesRightlyTheStoriesThatMisledIt` with story 9857740, fail without the fix.

**Tests whose demands changed.** `leaves_no_trace`, in `TestEveryPromiseHoldsThroughWholeStories`, still allows just one setting besides the ledger's last.
We planted two faults: a fetch sends its amount as the `want`, and a fetch saves its amount as the setting. The check caught each in 85 of the first 200 stories, both before the change and after.

**Cost.** None.

**Tester.** The check is as strict as before: it still allows one setting besides the ledger's last, and asks the device which only if the power failed before any message. With a planted fault, in which the ledger remembers a fetch as the `want`, the old model and the new caught the same 125 of the first 300 stories. Both tests fail without the fix, for the stated reason, and 1,500 new stories passed with it.
