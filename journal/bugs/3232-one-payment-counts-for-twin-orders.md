Status: fixed

Found by: a review, with a transcript. No release had it.

# 3232: One payment counted for both of a lost device's like orders

**How it showed.** A phone had two orders that paid the same, and credit for one. Its successor listed both as paid, so the second order's week was never paid, and nobody was told.

**Cause.** A successor takes a like payment by the lost device for an order's next day, if it came after the last that the list allows for. Each order allowed only for its own payments.

**Fix.** Each item of the list allows for the payments of all the device's orders.

**What is left.** It can still happen if the device is lost between paying one of them and writing its list, which it does in the same sync. Nothing in a payment says which order made it. That is [bug 4357](4357-one-payment-for-two-like-orders.md).

**Test.** "The payment of one order is not taken for that of its twin, which could not be paid", in `member/testdata/inherit.txt`.
