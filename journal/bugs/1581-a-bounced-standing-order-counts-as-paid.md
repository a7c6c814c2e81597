Status: fixed

Found by: a model that reviewed the work, with the real programs.

# 1581: A standing order that bounces counts as paid

An order to a number that no member has was listed in `standing_paid`, and its day was done. It went on bouncing each period, until a newcomer got that number and the rent with it.

**Cause.** An order kept only a count of the days for which a payment had been saved.

**Fix.** It also keeps the number of each payment that may still come back, and its unpaid days are derived from what the log says of those. After a bounce it waits for its member.

**Test.** The two transcripts in `member/testdata/standing.txt` about a day that comes back.
