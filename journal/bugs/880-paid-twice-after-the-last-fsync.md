Status: fixed

Found by: the model that held a record to every promise, at a0af2978.

# 880: `pay` and `refund` paid twice if their last fsync failed

**How it showed.** The disk failed one fsync, the command's last. `pay` printed its receipt, exited 1, and said that the same command would do nothing new. Run again, it paid a second time, and both payments were confirmed.
That happened in three tries of three, and to `refund` in two of three, with the fault put in by `strace`. With any earlier fsync failing, or none, no payment was doubled in 43 tries.

**Cause.** The fix of [402](402-saved-and-never-printed.md) keeps a command's answer until it has been printed, and then writes a record that drops it. Any failure of that write was taken to mean that the answer was still kept. But a write can fail after it counts.

**Fix.** If that write may have counted, the command exits 0, since it is done and has said so, and warns that the disk failed. It exits 1 only if the answer is surely still kept, so that running it again is safe.

**What failed on the way.** We first meant to exit 0 after any failure of that write. But then, on a full disk, a script's next equal sale would surely be answered with the old one, and a receipt that was shown twice would be called good twice.

**Tests.** `TestAPaymentThatIsRepeatedUntilItSucceedsIsMadeOnceWhicheverWriteFails` fails each write, before and after it counts. Without the fix it finds two payments.

**Cost.** If the late write is lost after all, the next equal command gives the old answer, marked `repeated`, as the warning says.

**Tester.** A second tester failed the fsyncs, writes, truncations and renames of `pay`, `refund` and `receive` on real programs, once or from then on, in 96 trials of which 62 met a fault, and reran the first script's 48. Nothing was paid twice, and the test finds two payments with the fix taken out. The cost that the page names needs only one failed rename or marker write ([748](748-exit-0-with-the-answer-kept.md)): the command exits 0, and then the next equal payment pays nothing, or the same receipt is called good again, marked `repeated`. cli.md does not say so.
