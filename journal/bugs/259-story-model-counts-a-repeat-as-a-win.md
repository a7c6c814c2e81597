Status: fixed

Found by: a run of 20,000 new stories at 30fa122a, of which 9992868 failed.

# 259: The stories' model counted a request with a copy's number as a win

**How it showed.** As `copy_stops`: the model held that a copy could tell what it was, and it had not stopped. The story fails at c0794c05 too.

**Cause.** The fault is the model's. The copy sent requests 4 and 5 in one visit. The original sent 4 in a visit that was cut, and then 5, which got the copy's grant again, and then 6. The model counted both 5 and 6 as wins, and so took the original to be two ahead.
But the copy's next request was 6, and got just the answer that it would have had alone.

**Fix.** A visit counts as a win only if its request has a higher number than any that had reached a node. The device did not change.

**Tests.** `TestARequestWithACopysNumberIsNoWin`. `TestEveryPromiseHoldsThroughWholeStories` no longer counts a repeated number as a win.

**Cost.** None.

**What failed on the way.** We first supposed that the visit that was cut had sent no request. A change for that did not mend the story, and was dropped.

**Second reader.** A reader who had not written the change agreed that the model was wrong, and found it as strict as before on 370 stories. Not tested: the highest number also counts a request that reaches a node and is never committed.
