Status: fixed

Found by: chance, in a new test that makes 3,000 requests.

# 1602: A busy till could give two requests one reference

**Cause.** Between two syncs, references differ only in 30 random bits. In 12,000 requests, one till in fifteen draws a number twice. The second sale's bill then seems to be paid already.

**Fix.** `member.Account.Request` draws again if the table has the reference. `Device.Invoice` keeps nothing, and so can still repeat one.

**Test.** `TestATillThatDrawsTheSameNumberTwiceStillMakesTwoRequests`.
