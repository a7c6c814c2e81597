Status: fixed

Found by: the simulation, seed 9192615, at 820dc5dc.

# 264: Every start of the engine left a file

**How it showed.** A node that was caught in the loop of [263](263-sent-to-the-archives-by-a-peer-it-never-hears.md) gained two or three files a second in `data/engine`, and opened them all at each start.

**Cause.** Each run of the engine starts a file of the block log, and files are pruned only after a block is delivered. So any loop of starts that delivered nothing grew the folder without end.

**Fix.** Opening the block log removes each file that is no longer than its header. A file with any part of a record stays, even a damaged one, so no vote, lock or bundle can be forgotten this way.

**Tests.** `TestRunsThatWriteNothingLeaveNoFiles`.

**Cost.** None was seen.

**What failed on the way.** Nothing. Writing on in the last run's file was considered and rejected: after a failed fsync a file can read as whole and not be so, and a hole in it would hide the records that follow.
A run that stores a new bundle or casts a vote still leaves its file until a later block is released.

**Tester.** Its test found 61 files with the fix taken out, and passed with it at fb436362. On seven real nodes under load, about 300 kills and restarts, many within a second of the last, left at most 8 files in any block log; all 742 payments were in each node's statements, and every audit passed. A node started with planted files of 0 to 20 bytes in its block log, four times, and kept the one with part of a record. No power cut was tried, and no older test changed.
