Status: fixed

Found by: the review of 13a9591.

# 313: A cap ignores that day's spends from before it was set

**How it showed.** A phone had 50.00 confirmed, was capped at 20.00, and was refilled all the same.

**Cause.** Only capped devices counted their spends.

**Fix.** Every device that pays counts them.

**Tests.** `TestTranscripts/A_cap_counts_the_day's_spends_from_before_it_was_set`.

**Cost.** 120 bytes of a node's memory for each device that has paid: 108 MB for 900,000, by arithmetic. Checkpoints grow too.

**Second reader.** Its transcript fails if only capped devices count. By reading, a grant that was given back cannot be added to a refill to pass the cap.
