Status: fixed

Found by: a review, with a transcript.

# 3234: Money for a cheat's second sale was told as news of the first

**How it showed.** A copied phone paid a bill of 10.00 and a request of 7.00 under one number. The bill's payment was confirmed, and the stewards made the other good by `DEVICE:SEQ` alone. The 7.00 arrived with no `incoming` event, and the bill was told `bill.confirmed` again.

**Cause.** A line with no hash was taken for the first sale under its number, even one that was paid already.

**Fix.** A line cannot make good a sale that an earlier block confirmed.

**Test.** `TestASaleThatIsMadeGoodByItsNumberAloneIsNotTakenForItsConfirmedRival`, in `member`.
