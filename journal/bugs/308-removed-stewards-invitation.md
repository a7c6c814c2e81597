Status: fixed

Found by: the review of 13a9591.

# 308: A removed steward's invitation still takes the account

**How it showed.** Ada proposed an invitation, was removed for dishonesty, and then accepted it herself. A dismissed clerk could do the same.

**Cause.** An invitation lasted 30 days, whatever became of those who had seen it.

**Fix.** A handover that takes any key off the stewards makes every open invitation expire. Dismissing the clerk, or appointing another key, does that to the clerk's. Each order's sentence says so.
Voiding only what the steward had signed would not do: whoever drafts a file has its secret, and need not sign it.

**Tests.** `TestARemovedStewardCannotTakeAnAccount`, `TestAClerkWhoLeavesCannotTakeAnAccount`.

**Cost.** Availability: members who had not yet accepted must each be invited again, even if a steward only changed keys. Such an order reads every account once. An account has one more flag in a checkpoint.

**Second reader.** With the fix taken out, both tests failed as stated. By reading, an opening that the clerk drafts and enough stewards sign counts as theirs, so dismissing the clerk does not void it.

**Later.** A repeated command made such an invitation good again, and the stewards could finish a clerk's import: see [4190](4190-a-repeated-order-kept-its-secret.md).
