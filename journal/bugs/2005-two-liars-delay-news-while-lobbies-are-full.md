Status: fixed

Found by: models that read the journal and the documents of 2.0.0.

# 2005: Two liars delayed a payee's news while the lobbies were full

**How it showed.** On a simulated clock, two liars in a row hid a settled receipt for 170 s, where 110 is promised. The report also feared that the returns after a rush would collapse. They did not in [the whole burst](../the-main-job-under-faults.md); the whole federation is [1500](1500-a-crowd-kept-its-own-overload-going.md).

**Cause.** While nodes signed that they were full, a payee stayed at each for 102 s in place of 51, to save handshakes.

**Fix.** That exception has gone.

**Cost.** These are alternating runs of the federation at three tenths, on an idle machine, with seed 7345119. No promise was broken. The host was busy in the first two old runs.

| | Before | After |
|---|---|---|
| Connections for a device | 4.99, 4.25, 4.32 | 5.39, 5.35, 5.20 |
| The wait, p99, s | 51.8, 18.4, 18.7 | 24.5, 21.3, 20.6 |
| The last receipt, s | 103.7, 103.9, 102.8 | 100.3, 100.6, 101.4 |

More handshakes may make [1500](1500-a-crowd-kept-its-own-overload-going.md) worse at full size, which we could not run.

**Test.** `TestTwoLiarsHideASettledReceiptFor110SecondsAtMostThoughLobbiesAreFull`, in `client`.
