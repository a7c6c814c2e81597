Status: fixed

Found by: the stories, seed 9500455.

# 391: The stories' model forbade a fetch to cut a grant to its cap

**How it showed.** Story 9500455 broke `fetch_keeps`. A device that carried 300 was capped at 40, fetched for 300, and was left with 40.

**Cause.** The model was out of date. Since [344](344-a-grant-is-renewed-above-its-cap.md), a device cuts a grant that is above its cap when a request gets `cap_reached`, and a fetch is such a request.

**Fix.** A fetch must leave a device what it had, or else all that its cap allows after the spends that were confirmed in the last 28 hours, or are not yet. With no cap the demand is as it was.

**Tests.** `TestTheModelJudgesRightlyTheStoriesThatMisledIt` plays story 9500455.

**Tests whose demands changed.** `fetch_keeps`, in `TestEveryPromiseHoldsThroughWholeStories`, as above.

**Cost.** None.

**Second reader.** By reading, the demand is unchanged with no cap, and 28 hours is the longest that the protocol counts a spend against one. It had also been eased for a fetch that got no answer, which cuts nothing; there it is now as it was.
