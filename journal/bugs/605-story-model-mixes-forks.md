Status: fixed

Found by: the review of 13a9591, with the stories, seed 9205272.

# 605: The stories' model mixes two forks' entries

**How it showed.** Story 9205272 failed as `all_settles`, though the system was right.

**Cause.** The model's log of a device takes each number from whichever copy reached it first. So it could hold an entry together with earlier ones of another branch, and it added up the wrong spends to decide whether that entry lacked credit.

**Fix.** It uses the entry's own branch, unless the log starts with all of that branch.

**A second reader** checked it. A device that never forked is judged as before. For one that did, the same demand is made, of the spends that really precede the entry.

**Tests.** `TestTheModelJudgesRightlyTheStoriesThatMisledIt` plays story 9205272.

**Cost.** None.

**Second reader.** The story passes, as do the usual ones.
