Status: fixed

Found by: a test that failed once on a busy machine; the cause was found by reading.

# 642: A command whose answer brought a handover was sometimes sent again

**How it showed.** `TestAChangeOfCommitteeWaitsForTheNewNodesToCatchUpAndToConfirm` failed once on a busy machine: the new committee had confirmed a block that the test had not made.

**Cause.** Just after it had begun a call, the client looked whether the committee had changed. If it was held up there, the call had already learnt the handover from its answer.
The client then dropped that answer, and sent the command to the new committee, which confirmed it again in a new block. Nothing was done twice. We found this by reading, and it fits the failure; we did not see that test fail again.

**Fix.** The client looks before it sends, and not just after.

**Test.** `TestAnAnswerThatBringsAHandoverIsNotAskedForAgain` holds the client up at that point, and fails without the fix.

**Cost.** None.

**Second reader.** The test fails with the fix taken out. Reading found no way for a retired committee's refusal to be believed.
