Status: fixed

# 303: An order that one liar held back undoes a later one

**How it showed.** A node kept an order that had timed out, and delivered it after its opposite. A closed account reopened, a thief's phone got refills again, and a cap was lifted.

**Cause.** An order named no state of the ledger.

**Fix.** The rule of [302](302-a-correction-sends-the-mistake.md), which holds for members and stewards, and for the inbox, files, the console and the wallet. An `honour` is also void after a later pause, suspension, cap or report of loss.
A member's change of recovery key does not void the stewards' order to replace it, or a thief could veto each proposal. What that leaves is [331](331-held-replacement-of-a-recovery-key.md).

**Tests.** `TestLong_AWithheldResumeDoesNotLiftALaterPause`, `TestLong_AWithheldCapDoesNotLiftALaterOne`, `TestLong_AWithheldOrderDoesNotUndoALaterOne`, `TestAWithheldApprovalDoesNotUndoTheConsolesNextOrder`,
`TestAHeldBackHonourDoesNotGetPastALaterStop`, `TestAThiefWithTheRecoveryKeyCannotVoidTheStewardsReplacement`. The fourth and fifth were seen to fail with the rule switched off.

**Cost.** See [302](302-a-correction-sends-the-mistake.md). An order that loses a race takes another round, since the client signs it again, up to eight times.
