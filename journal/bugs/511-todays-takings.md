Status: fixed

Found by: the review of 13a9591.

# 511: *Today* missed sales, and showed yesterday's total

**How it showed.** The figure on the pad left out a sale that a sync had brought, and was unchanged next morning.

**Cause.** It was added up only when the pad was drawn.

**Fix.** It is added up again when the payments or the day change, which each attempt to sync looks at. It is left off while older payments are still to be fetched.

**Tests.**

- `TestLong_ThePadsTakingsAreTodays`

**Cost.** One more sum after a sync with news, up to 1,000 sales a day.

The review's test waited for 5 s and 3 s. It now waits for the same figures.

**Second reader.** With the fix taken out, its test failed for the stated reason. The changed test demands the same figures as the review's.
