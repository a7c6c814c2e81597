Status: fixed

Found by: `TestLong_OneStewardCannotStallABlock`, under the race detector.

# 373: One steward's repeated proposals slow a block

**How it showed.** `TestLong_OneStewardCannotStallABlock` failed under the race detector, in three runs of three on a busy machine: 2.5 to 3.1 seconds, against its limit of 2. It had passed there before.

**Cause.** Each `propose` now asked whether its order was superseded, which looks up every account in a list of limits.

**Fix.** It asks only if it has added something to the inbox, where a steward's room is bounded. The test is unchanged. That block now takes 1.3 to 1.4 seconds under the race detector, and took 1.2 to 1.4 before these fixes. The test goes by the clock, and twice took over 2 seconds after the fix, while a build ran beside it on an overloaded machine.

**Cost.** A steward who repeats a proposal does not learn from that alone that it has been superseded. The next signature shows it.

**Second reader.** With the fix taken out, that test still passed without the race detector. `TestAProposedOrderIsNotDecodedAgainWhenItIsApplied`, which counts memory and not time, failed: so that is this fix's test.
Repeats in the same batch, orders that are in no batch, and the order sent by itself did not reach the check. New batches did, until the steward's room was full at 1,024.
