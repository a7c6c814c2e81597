Status: fixed

Found by: a model, as second reader of the fix of 343.

# 861: A certificate from a lost history passed for this one's, if its own block was the same

**How it showed.** In a test of one node's archive, a certificate with a block's epoch, height, time and results, but another link or roll, was found not to conflict. So it would not have stopped a committee that had gone back.
It takes two histories that give one height the very same time and results. It was not tried with running nodes.

**Cause.** The archive does not keep a block's link, so the node compared the other fields. The roll came later, and was not added.

**Fix.** It compares the roll, and works the link out from the certificate before that block. If the archive is damaged between them, it goes by the block alone, as it did.

**Test.** `TestACertificateFromAnotherHistoryConflictsThoughItsOwnBlockIsTheSame`. It fails without the fix.

**Cost.** To judge a true certificate a node reads and hashes the blocks since the last one that it kept, usually at most 256 or about a megabyte, in the caller's turn. We did not measure it. No format changed.

**Second reader.** Its test fails with the fix taken out. Read for a false stop through idle blocks, fetched or mended history, a cut archive, handovers and retired signers, and found none. The hashing had no bound, which is [920](920-judging-a-handover-hashes-a-whole-epoch.md).
