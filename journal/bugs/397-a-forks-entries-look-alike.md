Status: fixed

Found by: a model, by reading.

# 397: `proof` could show the two entries of a fork as the same

**How it showed.** A second reader read it, and a test then showed it. Two entries that differed only in their dates, or in the times of their grants, had the same words, so a steward would see no fork.

**Cause.** The text left both times out. `--json` had them.

**Fix.** The text gives both exactly.

**Test.** `TestTheRivalEntriesOfAForkAreShownDifferently`.

**Cost.** Longer lines.

**Second reader.** With the fix taken out, its test fails. The rest was only read.
