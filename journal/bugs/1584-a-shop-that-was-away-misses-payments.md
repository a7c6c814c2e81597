Status: fixed

Found by: a model, by reading.

# 1584: A shop that was away never hears of some payments

A till with a full window was off for longer than a grant's lifetime. It fetched only the newest lines, so a bill that was paid in its first days away stayed `open` for good, with no event.

**Cause.** The table gave up on a gap in the statement once that lay beyond the window, since it would drop those rows anyway.

**Fix.** It keeps a gap that is newer than its first bill, or than its first event.

**Test.** The transcript "A shop that was away for months hears of every payment".
