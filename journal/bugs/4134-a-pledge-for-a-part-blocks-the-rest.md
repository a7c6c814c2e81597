Status: fixed

Found by: a tester, at e5629717.

# 4134: A pledge for a part of a bill blocked the rest

**How it showed.** A phone paid 4.00 of 10.00, and lost signal before that was confirmed. The till asked for the other 6.00, and the member's tablet was refused with `pledged`.

**Cause.** A pledge named only the request.

**Fix.** From version 5, a pledge says what is due and what it pays. It is no obstacle to a device whose own figure of what is due already counts that part.

**Test.** `TestAPledgeForAPartBlocksOnlyADeviceThatHasNotCountedIt`.

**Cost.** About six bytes in a pledge.
