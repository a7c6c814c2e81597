Status: fixed

Found by: [the review of what businesses use](../review-of-business.md).

# 2014: A standing order that bounces counts as paid

**How it showed.** A payment that came back was listed in `standing_paid`, and its day was done. `pay --batch --fetch` likewise gave no `why` to a row that its own sync had just seen come back.

**Cause.** Each caller decided for itself what had become of a payment, and some did not look.

**Fix.** An order derives its unpaid days from the log ([1581](1581-a-bounced-standing-order-counts-as-paid.md)), now also for a day that an earlier order of its name paid. Payments, batches and orders all ask `Account.Fates` after they sync. The older case of a bounce that a folder had forgotten needs a build from between the two releases.

**Cost.** None was seen.

**Tests.** `TestABatchThatIsHandedOverSaysWhichRowCameBack`, `TestLong_AStandingOrderThatComesBackIsShownAsUnpaid`, and the transcripts about a day that comes back in `member/testdata/standing.txt`.
