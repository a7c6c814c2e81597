Status: open

Found by: a review, as what was left of [3232](3232-one-payment-counts-for-twin-orders.md).

# 4357: One payment counts for two like orders of a device that is lost before it lists them

**How it showed.** A phone had two orders that paid the same, and credit for one. It paid that, and was lost before it wrote its list. Its successor had nothing due on either, so one was never paid, and nobody was told.

**Cause.** Nothing in a payment says which order made it. The successor takes any like payment that the list does not allow for as the next day of each order.

**What is left to try.** Let each instalment name its order and its period. Short of that, let the successor count each payment for only one of the lost device's orders. No fix has been tried yet.

**Test.** `TestOnePaymentDoesNotCountForTwoLikeOrdersOfADeviceThatIsLostBeforeItListsThem`, which is expected to fail.
