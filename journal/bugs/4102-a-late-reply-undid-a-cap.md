Status: fixed

Found by: a tester, at e5629717.

# 4102: A late reply undid a cap that the device had synced under

**How it showed.** A paused phone synced and learnt of a cap of 20.00. It then opened an older reply, and paid 850.00.

**Cause.** The sync passed over the parcel's grant, whose request the device had forgotten, so there was nothing to cut. The reply then brought that grant whole.

**Fix.** [One function](../one-rule-for-grants.md) now decides a grant. The newest answer is always taken, and a cap that the device has read covers every request that it has made.

**Test.** `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`.

**Cost.** None.
