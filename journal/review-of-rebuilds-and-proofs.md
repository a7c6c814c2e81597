# The review of rebuilds, proofs and books

A model that wrote none of them reviewed the recent index, the proof of one payment, and statements as CSV and OFX. It had under an hour, and small ledgers.

## What it found
- [3540](bugs/3540-a-rebuilt-node-forgot-which-bill-was-made-good.md): a node that was being rebuilt gave another line than a whole node for a sale that was made good from its payer. It is fixed.
- [3541](bugs/3541-paging-a-csv-took-quadratic-time.md): paging through a CSV took quadratic time. That was known, and is fixed.

## What it tried, with the real programs
**A rebuild.** Seven nodes ran a build with small snapshots and excerpts of 300 bytes, which held the old blocks back until it was told. The ledger had about 1,100 payments, both kinds of dues, a refund, a pay-out and a sale that was made good.
One node was emptied, and was killed at random moments: eight times before it could fetch old blocks, and five times after. Its statements were compared with a whole node's all the while.
Before the fix, 7 of 55 answers differed. After it, none did in three runs, of 55, 142 and 123 answers. The first of those stopped before the old blocks, at a mistake in the script. A fourth run had too few blocks for a snapshot, and shows nothing of this.
A fork from below the snapshot was barred while the node lacked its archive. A whole node made that accusation. That the rebuilt node answers `unavailable` to such a fork was only read.

**The books.** For three accounts of that ledger, the running balance was the sum of the lines and ended at the committee's balance. It was the same with `--newest`, with `--node`, and in pages with `--after`, `--limit` and `--from`.
libofx read each OFX file, whose lines added up to its balance. The ids were the same with another key, another period and another node.
One comparison failed because the script read just after `levy charge`, whose lines come in the next block. With a pause it passed.
Names, notes and bills' ids with `=`, `+`, `-`, `@`, semicolons, quotes, `</MEMO>` and `]]>` stayed text in both formats. A tab or a new line in a reference is refused.
A cell that begins with a full-width `＝`, or with a byte-order mark and `=`, gets no quote in front. No spreadsheet was tried with those.

**The three releases.** Each founded a ledger and traded. The new command then proved a payment and wrote both formats: with the old nodes, with new nodes on the old data, and under version 4 of the rules.
The balances and OFX ids were the same each time, and the first proof still verified. Cursors from 2.0.0 and 3.0.0 gave the right balances. Each old command could still read the statement.

**Proofs.** A proof verified in each of nine ways of saving a text file, and an empty file was refused with a clear message. A stranger could not prove a payment, and a sale that was only made good could not be proved.
Reading found no way to make a false proof pass, and nothing in one beyond what the manual lists.

## The two tests that were changed for bug 3321
Together they are as strict as before about what a member sees. The client's test is not, if it is taken alone.

`TestASlowHandshakeIsNotTakenForACrowd` was a test that was expected to fail, and forbade `Connecting` because the wallet showed that as "Cooperative busy". It now allows `Connecting`, so it would not notice that bug.
It is stricter in other ways: it demands some word, and forbids `Busy`, `NotAnswering` and `Unreachable`. It failed when the client was changed to say `Busy`.

The browser's test now guards the wallet's word. It has the same fault, timing and limits, and waits for "Connecting…" where it waited for "Cooperative busy". It was read, and not run.
No browser test now sees "Cooperative busy". `TestWithinThreeSecondsAClientSaysWhyItIsWaiting` still checks that the client says `Busy`.

## What it did not try
- Liars or a rush during a rebuild, a rebuild across an accepted loss, or one among nodes of an earlier release.
- A receipt's fate from the rebuilt node alone. The authors' tests have that.
- Periods of several days, changes of the clocks, advances and recouping, with the real programs.
- The wallet and the console, a year's export, and proofs across a change of committee.
