Status: fixed

Found by: the model that attacked the fix of 897, at fdb389d5.

# 906: After a loss, retiring a copy stopped its original with no warning

**How it showed.** A till's disk image held a receipt. `device retire` on it exited 0 at the first try, and the original could never pay again. No money was lost.

**Cause.** Since the fix of [897](897-retiring-before-any-sync.md) a device can learn that it is a copy while it settles, and retiring then took it for one whose member had been told.

**Fix.** Retiring refuses with `restored_copy` whenever it has just found that out.

**Tests.** `TestACopyThatSettlesAfterALossIsToldWhatItIsBeforeItCanStopItsOriginal`.

**Cost.** None.

**Tester.** On the real programs, retiring a till's disk image after a loss was refused with `restored_copy`, and the original went on paying, both with a receipt that waited and with one that was paid (once each). A moved folder, which knows that it is a copy, could still be retired at the first try. The test fails with the fix taken out, and nothing on this page was found untrue.
