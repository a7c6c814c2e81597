Status: open

# 181: An order from a lost epoch stays good if the time resumes slowly

**How it showed.** In the test of [180](180-an-order-from-a-lost-epoch.md), the ledger's time first moved by an hour, and only then caught up. The lost order was carried out.
By our reading, liars can bring that about while some honest clocks have not been heard. Lost blocks that were dated after the resumption would do the same.

**Cause.** An order names its block by epoch, height and time, and both histories can have reached all three.

**What was tried.** The fix of 180 covers a first step that passes the lost blocks. To void all orders until a block has commands would void honest drafts too.
The fix left to try is for an order to name its epoch's id, which changes its format.

**Test.** `TestAnOrderFromALostEpochIsVoidEvenIfTheTimeIsHeldBack`, expected to fail.

**Second reader.** A first step of a moment needed no liar. That part is fixed, as [183](183-honest-nodes-resume-in-two-steps.md), and the test now takes a longer one.
