Status: fixed

Found by: a tester, at 0442c302.

# 4440: Ctrl-C or Ctrl-Z during the check paid a request that was already paid

**How it showed.** On a line with a round trip of 200 ms, `pay` was interrupted 0.3 s after it began. It paid a confirmed request again, four times of four. It did the same after a pause of 7 s. The bug is also on e5629717.

**Cause.** Any check that ended before enough nodes had answered counted as no signal, whatever had ended it. And without `--fetch`, nothing asked whether the command had been interrupted.

**Fix.** [No signal is a finding,](../failing-closed.md#no-signal-is-a-finding) which only a check that has listened to its end can make. One during which the program did not run is made again. An interrupted `pay` saves nothing, with any flags.

**Cost.** A device with no signal whose program stalls for over 0.35 s during the check at a counter checks again. After four such checks in a row, the member must say to pay anyway.

**Test.** `TestACheckThatIsCalledOffIsNotTakenForNoSignal` and `TestLong_TimeForWhichAPayerIsPausedIsNotTakenForNoSignal`, in `member`.
