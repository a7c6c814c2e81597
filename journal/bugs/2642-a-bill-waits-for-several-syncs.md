Status: fixed

Found by: the model that fixed [2011](2011-a-paid-bill-stays-open.md).

# 2642: A sync stops short of the lines that a bill needs

**How it showed.** On a busy folder of 2.0.0, `bills` said `behind` for up to six syncs. A new account's first bill also stayed `open` after a sync, if over 10,000 lines had followed its payment.

**Cause.** A sync fetched only five pages of any gap that reached back to the account's start, since it took that for old history.

**Fix.** That bound now applies only below the oldest line that a bill or an event can need.

**Cost.** That one sync takes as long as those lines do.

**Test.** `TestLong_OneSyncFetchesAllThatABillNeedsHoweverLongTheHistory`.
