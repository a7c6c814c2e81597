Status: fixed

Found by: the review of 13a9591.

# 304: Refused or declined orders happen later

**How it showed.** A declined pay-out of 400.00 was made once the threshold fell. An opening that the clerk was refused was made after its key had been deleted. A resume that got `too_many_orders` lifted a later pause.
A change of committee that got `node_not_ready` was made minutes later.

**Cause.** Those refusals left no trace, and what had caused them could change while the order was still good.

**Fix.** With the rule of [302](302-a-correction-sends-the-mistake.md), whatever could allow an order later supersedes it: a change of the stewards, the clerk or the recovery key, or the sweep that gives a key room again. A refusal voids earlier tries too.
A node that has not reached the block that an order names says `unavailable`, and not `not_allowed`. So a new key is deleted only after a final refusal.

`node_not_ready` is the nodes' word, and not the ledger's. A direct command follows it with `keep_committee`, which voids the change. A file or a proposal is meant to be tried again, and one steward must not have a veto,
so there the command no longer calls it a refusal: it says that the order may yet take effect.

At first the sweep voided the orders of any key that had 128 remembered, which a busy steward met each hour: `TestLong_OneStewardCannotFillThePastWithCopiesOfTheInbox` failed. Now it does so only for a quota that is full.

**Tests.** `TestAnOrderThatWasTooFarAheadForTheQuotaStaysRefused`, `TestLong_ALowerThresholdDoesNotReviveADeclinedProposal`, `TestLong_AnOpeningThatTheClerkWasRefusedIsNotCarriedOutLater`, `TestLong_ARecoveryKeyIsNotDeletedWhileItsOrderMayTakeEffect`,
`TestLong_AChangeOfCommitteeThatWasRefusedIsNotMadeLater`, `TestAnOrderRefusedAsTooManyIsNotCarriedOutLater`, `TestARefusalVoidsAnEarlierTry`, `TestANodeThatIsBehindAnOrderDoesNotRefuseItsKey`,
`TestAnImportThatAChangeOfStewardsCutsShortIsFinishedAndOpensNothingTwice`. The fifth and sixth were seen to fail with the rule switched off.

**Cost.** See [302](302-a-correction-sends-the-mistake.md). `keep_committee` voids every other draft of a handover as well.

**Second reader.** With the rule taken out, the declined pay-out, the clerk's opening and the change of committee all happened. Found [381](381-a-refused-charge-is-made-later.md) and [385](385-a-clerks-import-cannot-be-finished.md).
