Status: fixed

Found by: the stories, seed 4100458.

# 341: The stories' model counts a repeated grant as a new one

**How it showed.** Story 4100458 failed as `copy_stops`, before these fixes too. We traced the requests: a phone and its image each sent 3, 4 and 5, and the second of each pair got the first's grant again. So neither could tell that there was a copy.

**Cause.** The model takes a phone's request for a new win if that phone also made the last one. A surrender that reached nobody counted as a request, though it uses no number.

**Fix.** Surrendering and retiring no longer count.

**Tests.** `TestTheModelJudgesRightlyTheStoriesThatMisledIt` plays story 4100458.

**Cost.** None.

**Second reader.** The story passes. The change is right: it no longer counts a win that was none, and now counts one that another copy's surrender used to hide.
