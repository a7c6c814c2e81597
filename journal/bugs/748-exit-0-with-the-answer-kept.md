Status: fixed

Found by: the model that attacked the fix of 880.

# 748: after one failed write, the next equal `pay` exited 0 and paid nothing

**How it showed.** The disk failed once, as the command dropped its kept answer, and the write was lost. The command warned and exited 0. The next equal fare got the old receipt, and the same receipt was good at the till again, each marked `repeated`. It showed in all eleven tries in which such a write was lost.

**Cause.** The fix of [880](880-paid-twice-after-the-last-fsync.md) gave up on that write as soon as it was unsure of it.

**Fix.** The command tries it once more, which first reads what the disk has. It warns only if that fails too.

**Tests.** `TestAPaymentThatIsRepeatedUntilItSucceedsIsMadeOnceWhicheverWriteFails` has three more kinds of failure. It now demands the warning only where the disk goes on failing, and everywhere that the next equal payment is a new one.

**Cost.** None. If the disk fails twice running and loses the write, the warning stands: the command cannot know which of the two has happened, and does not invite a second payment.

**Tester.** The finder's script passes on real nodes. In 120 runs of `pay` and `receive`, 66 met a failed write, sync, rename or truncation: after a single fault the next equal command was always right, and after two or more it twice gave the old answer, with the warning that the page admits. The changed test fails without the fix, without the warning, with 880 put back, and with a plain error swallowed. It is stricter but for one point (807c): it no longer forbids "run the same command again" beside exit 0 when the disk has recovered, which the shipped code does not print.
