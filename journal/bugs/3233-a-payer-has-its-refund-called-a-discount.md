Status: fixed

Found by: a review, with a transcript and then the command line.

# 3233: A payer could have its own refund called a discount

**How it showed.** A till's bill was for 10.00. Its payer sent 8.00 and 1.00, with references that said that 9.00 and 1.00 were due, and the office paid both back. Somebody then paid 1.00, and the bill was `confirmed`.

**Cause.** A device marks a refund as a discount by itself if the parts have paid the bill. The office had not made the bill, so it took the amount from the payer's references, and the till took the office's mark at its word.

**Fix.** Such a mark says what the device took the bill to be for, as in "of a paid bill 9.00". It is a discount only on a bill for no more than that. A seller's own word, and the mark of the device that made the bill, have no amount.

**Cost.** A till that still runs 3.0.0 does not know the longer mark, and goes by clocks as it does for any refund without one.

**Test.** "A payer who writes that less was due cannot have the office call its refunds discounts", in `member/testdata/refunds.txt`.
