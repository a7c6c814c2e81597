Status: fixed

Found by: a model that used release 1.0.0 as a seller does.

# 1083: A receipt is not held to its printed code's price

**How it shows.** A payment of 6.00 on a printed code for 60.00 was shown as good.

**Cause.** The till kept nothing of a code that it had printed.

**Fix.** It keeps the price, and shows “6.00 of 60.00”. It does not know the price of a code that release 1.0.0 printed, and cannot tell apart codes that have the same note.

**Test.** `TestAReceiptIsHeldToThePriceOfItsPrintedCode` in `web/internal/wallet`.
