Status: fixed

Found by: a model that tested the product.

# 3006: A confirmed payment is "on its way" when its receipt is scanned

**How it showed.** A till listed a payment as confirmed, and then said of its receipt that the money was on its way.

**Cause.** The verdict gave the state of the receipt, which had not been asked about yet, and not that of the money.

**Fix.** A receipt that raises no doubt is called confirmed if the statement has its payment.

**Tests.** `TestAReceiptWhosePaymentIsInTheHistoryIsCalledConfirmed`.
