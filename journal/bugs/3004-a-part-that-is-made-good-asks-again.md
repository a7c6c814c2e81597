Status: fixed

Found by: a model that ran the real programs.

# 3004: Making half of a sale good had the till ask for the other half

**How it showed.** A receipt for 17.00 waited, and the stewards made 8.50 good. The bill became `partial`, and its payer paid 8.50 again. The receipt was later paid, so the shop had 25.50.

**Cause.** The money that was made good took the place of the whole sale, though the till still handed its receipt in.

**Fix.** While the receipt is open, the rest of the sale is pending. It becomes due only if the receipt is refused.

**Cost.** If the receipt waits for ever, so does the bill, until the seller cancels it.

**Test.** `TestABillThatIsPartlyMadeGoodWaitsForItsReceipt`, in `member`.
