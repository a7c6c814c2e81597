Status: fixed

Found by: the model that attacked the fixes of 761, 765 and 766, at 3ab39872.

# 796: The command line called a refund a good receipt

**How it showed.** `tallyline receive` said "Good receipt: 8.00" of a refund, with no warning. With `--request`, it said the same of a receipt that did not answer that request.

**Cause.** The fix of 991 changed only the wallet's words.

**Fix.** It says "A refund, not a sale" or "Not what you asked for", as the wallet does, and adds a warning, also when the receipt is pending. JSON has `unasked`, beside the `refund` that it had.

**Test.** `TestReceiveCallsNeitherARefundNorAnotherRequestsReceiptASale`.

**Cost.** None. The exit status is still 0, since the payment is good and a member must be able to take an honest refund. The guide tells scripts which keys to look at.

**Tester.** On seven real nodes, `receive` said "A refund, not a sale" with a warning, with and without `--request`, and counted nothing towards the request. With the fix taken out, its test fails on "Good receipt", for a refund and for another request's receipt. The exit status is still 0, as the page and the guide say. Nothing broke.
