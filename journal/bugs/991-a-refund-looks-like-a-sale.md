Status: fixed

Found by: the model that tested the wallet and the console, by reading.

# 991: A refund's receipt looked like a good sale

**How it showed.** The wallet's till said "This payment is good" of a refund, which *Today* then left out. So a member who owed a stall a refund could take goods for it.
With a request's reference, a refund also paid that request, in the wallet and on the command line.

**Cause.** Only the history and the takings looked at whether a payment was a refund.

**Fix.** The till says "A refund, not a sale", in the warning tone. A refund is no part of any bill, whatever its reference.

**Tests.** `TestARefundPaysNoRequest`, and `TestLong_ARefundsReceiptDoesNotLookLikeASale` in a browser.

**Cost.** An honest refund gets the warning tone too.

**Tester.** A second tester showed real refunds to the wallet's till in Chromium, in English and Spanish, with and without a request on the screen, and each got the warning. Both tests fail with the fix taken out; a refund that carries a request's reference was tried only by its test. The command line still says "Good receipt" of a refund, and exits 0, so the changelog's claim that a till says it is no sale is true only of the wallet (796, since fixed).
