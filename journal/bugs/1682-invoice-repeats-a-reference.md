Status: fixed

Found by: a model that reviewed the change, from a note by its author.

# 1682: `Device.Invoice` could repeat a reference

**How it showed.** A Go program that made 12,000 requests with no sync had one chance in fifteen of giving two the same reference. The second sale's bill was then called paid already.

**Cause.** The check against the table was in `member.Account.Request`, above the method that draws the number.

**Fix.** `Invoice` itself keeps the bill, and draws again. The lab's markets call it, so they now keep bills as a wallet does.

**Tests.** `TestATillThatDrawsTheSameNumberTwiceStillMakesTwoRequests` in `member`.
