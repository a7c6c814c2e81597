Status: fixed

Found by: a model that reviewed the design.

# 2020: Eight slow webhooks hold up all other bills

**How it showed.** While eight posts hung, no other event was posted for 15 seconds at a time.

**Cause.** Each post kept one of eight lanes until it ended.

**Fix.** A post leaves its lane after 50 ms, and goes on outside it.

**Cost.** A shop that is slow gets up to 160 new posts a second, and up to 1,000 at once.

**Test.** `TestWebhooksThatHangHoldUpNoOtherBills`.
