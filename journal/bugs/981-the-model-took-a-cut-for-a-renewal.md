Status: fixed

Found by: the model that wrote the fix of 980.

# 981: The stories' model took a grant that was cut for one that was renewed

**How it showed.** While we looked into [980](980-no-warning-after-a-sync-that-renews-nothing.md), in a story written by hand, also at b86bf323. On day 8 a phone cut its grant to a new cap and lost signal. On day 16 it rightly refused to pay, and the model said `never_blocked`.

**Cause.** Since [344](344-a-grant-is-renewed-above-its-cap.md) a sync is done, with no refusal, once it has cut such a grant, and the grant keeps its old expiry unless the second request is answered. The model took every sync with no refusal for a renewal.

**Fix.** The model reads the verdicts that the client has verified. After a cut it counts a renewal only if a later request won and the power held. Otherwise the grant may be from either request, as after any sync that loses its signal.

By itself that would have excused the device in 980. So the warning is now also demanded once a lifetime has passed since the last sync, with the clock left as it was then, whether or not that sync won anything.

**Test.** `TestAGrantThatIsCutAndNotRenewedIsJudgedByItsOwnDate`. Its second case fails without the fix of 980.
Of the 4,000 short stories on that page, at b86bf323 the old model failed 13 as `never_blocked` and 10 as `no_early_reclaim`. We did not read those; none fails with the new model.

**Tests whose demands changed.** `TestEveryPromiseHoldsThroughWholeStories`. After a cut with no renewal, each promise that goes by a grant's date no longer counts from the cut. The demand for a warning is wider than it was.

**Cost.** None.

**Second reader.** The new model was looser in one case: after a cut, a later request that won a grant of nothing, with `cap_reached` or `no_credit`, no longer counted as a win. That was 14 of about 3,450 syncs with no refusal in the first 200 stories.
It counts again, and stories 1 to 1,200 pass. The test above and story 9832670 fail without the fix of 980.
