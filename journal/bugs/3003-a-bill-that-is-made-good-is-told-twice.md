Status: fixed

Found by: a model that ran the real programs.

# 3003: A bill that was made good was told twice

**How it showed.** The stewards made good a sale of 17.00. The shop's service gave `bill.confirmed` and `incoming.confirmed`, so books that followed the events had 34.00. `refund` also said that the sale had nothing to refund.

**Cause.** Only the sum of a bill took the line for the sale's money. Events and refunds saw a refused sale and an unrelated payment.

**Fix.** Bills and refunds see the sale through `paid`, and events see the line through `claimedBy`. A line that may be another till's waits for the receipt's fate, and is told as income if the receipt is refused.

**Cost.** The history still has the line apart from the sale, as the balance does. A shop that was told twice by an earlier release gets no correction.

**Test.** `TestABillThatIsMadeGoodIsToldOnceAndCanBeRefunded`, in `member`.
