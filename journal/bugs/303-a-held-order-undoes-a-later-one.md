Status: fixed

Found by: the review of 13a9591.

# 303: An order that one liar held back undoes a later one

**How it showed.** A node kept an order that had timed out, and delivered it after its opposite. A closed account reopened, a thief's phone got refills again, and a cap was lifted.

**Cause.** An order named no state of the ledger.

**Fix.** The rule of [302](302-a-correction-sends-the-mistake.md), which holds for members and stewards, and for the inbox, files, the console and the wallet. An `honour` is also void after a later pause, suspension, cap or report of loss.
For the stewards' order to replace a recovery key, which a thief must not veto, see [331](331-held-replacement-of-a-recovery-key.md).

**Tests.** `TestLong_AWithheldResumeDoesNotLiftALaterPause`, `TestLong_AWithheldCapDoesNotLiftALaterOne`, `TestLong_AWithheldOrderDoesNotUndoALaterOne`, `TestAWithheldApprovalDoesNotUndoTheConsolesNextOrder`,
`TestAHeldBackHonourDoesNotGetPastALaterStop`. The fourth and fifth were seen to fail with the rule switched off.

**Cost.** See [302](302-a-correction-sends-the-mistake.md). An order that loses a race takes another round, since the client signs it again, up to eight times.

**Second reader.** The three tests of the command line failed with the rule taken out. By reading, a thief with a phone can supersede only a pause, a resume, an `honour` or a choice of main device, and never the report of its loss. Found [380](380-a-lost-order-falls-on-another-member.md) and [382](382-a-held-device-gets-past-an-invitation.md).
