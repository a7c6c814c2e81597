Status: fixed

Found by: the review of 13a9591.

# 410: A faked rush kept a till from hearing of a bar

**How it showed.** Sixteen accounts kept up a rush, and after five syncs a till still took a barred device's receipt.

**Cause.** In a rush, a device with no receipt waiting skipped its update in 15 syncs of 16, and the list of barred devices comes with the update.

**Fix.** A till with no receipt waiting always reads its update, without the news. One with receipts waiting already did, unless its refill had queued for five seconds, or the sync was one of the automatic returns that follow such a read for up to an hour. Those two are [460](460-a-waiting-receipt-hides-a-bar.md).

**Test.** `TestARushDoesNotKeepATillFromHearingOfABar`.

**Cost.** In a real rush, each till with no receipt waiting makes one more read. The command line counts every device as a till. The whole burst was not run again with this change.

**Second reader.** Without the fix its test fails as stated. The two kinds of sync that it left out let the same harm happen, which is [460](460-a-waiting-receipt-hides-a-bar.md).
