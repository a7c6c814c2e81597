Status: fixed

Found by: a tester, at e5629717.

# 4101: After the lifetime was shortened, a reply ended a live grant

**How it showed.** A device with nine minutes left opened a reply, and could pay nothing. The ledger had the grant as live for 576 s more.

**Cause.** The device took the new, shorter lifetime, counted from the packing. The ledger keeps the later deadline.

**Fix.** [One function](../one-rule-for-grants.md) now decides a grant. The device keeps whichever end is later.

**Test.** `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`.

**Cost.** Before version 5 of the rules, [a till doubts](4402-tills-doubt-receipts-after-the-lifetime-is-shortened.md) the receipts of the rest of the longer life, since their proof has the shorter one. They still settle.
