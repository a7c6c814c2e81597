Status: fixed

Found by: a tester, at e5629717.

# 4103: A late reply gave back a grant for an order that had been lifted

**How it showed.** A device opened a newer reply and could pay 760.00. An older one then left it 15.00 for a cap, or nothing for a closing.

**Cause.** An answer counted as late only if its tip or its grant was lower, and the newer answer had renewed nothing.

**Fix.** [One function](../one-rule-for-grants.md) now decides a grant. Answers are ordered by epoch and height. Nothing is given back until the device signs its next offer, so the newer reply also undoes the older one's cut.

**Test.** `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`.

**Cost.** None.
