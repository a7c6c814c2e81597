Status: fixed

Found by: a tester, at e5629717.

# 4106: A reply that cut a grant forgot what was paid since packing

**How it showed.** The limit fell to 500.00. The phone paid 400.00 while its parcel was away, and the reply let it pay 365.00 more.

**Cause.** The advice counts from the ledger's tip, and one of three functions compared it with what was left now.

**Fix.** [One function](../one-rule-for-grants.md) now decides a grant. All its amounts count from the start of the log.

**Test.** `TestAdviceCountsFromItsAnswersTipWhateverTheDeviceHasDoneSince`, in `device`, and `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`.

**Cost.** None.
