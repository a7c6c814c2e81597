Status: fixed

Found by: a tester, at e5629717.

# 4108: A payment with signal voided a parcel's refill

**How it showed.** A parcel won 500.00. The phone packed two more and paid with signal. The reply then left it 9.00.

**Cause.** The payment's answer passed over a grant whose request was forgotten, but moved the tip, so the reply counted as late.

**Fix.** [One function](../one-rule-for-grants.md) now decides a grant. The newest answer is always taken.

**Test.** `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`.

**Cost.** None.
