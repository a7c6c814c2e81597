Status: fixed

Found by: a tester, at e5629717.

# 4100: A lowered limit never reached a device that synced by parcel

**How it showed.** A limit fell from 1000.00 to 50.00. The member packed another parcel, or tried a sync, before opening each reply. Every reply renewed the whole grant, and the confirmed balance reached -800.00.

**Cause.** Advice to give back was dropped if the device had made any request since, but the renewal was taken all the same.

**Fix.** [One function](../one-rule-for-grants.md) now decides a grant. Advice holds until newer advice replaces it. If a payment's answer shows a grant whose advice the device has not had, it asks for that.

**Test.** `TestALoweredLimitReachesADeviceThatAlwaysHasAnotherParcelAway` and `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`.

**Cost.** Before version 5 of the rules, a payment with signal that first shows a parcel's grant takes one more request.
