Status: fixed

Found by: a model that read the client; then shown by tests.

# 855: an answer from before a loss was kept as if it came after

**How it showed.** In tests of the client, an answer to a sync's read was held back until a loss had been accepted and the client had heard of it.
After a look-up, the device had noted height 57 in a history of 10 blocks, and would read nothing lower. After an update, a till called a sale confirmed that was in the lost blocks, and would not ask again.

**Cause.** A recovery keeps the nodes' keys, so the answer still verified. The device followed the newest roster, which makes it doubt what it has been told, and only then recorded the answer.

**Fix.** A sync remembers the epoch in which it began to settle. If a loss has been accepted since, it keeps no answer: the device learns of the loss, and the sync ends with `unavailable`.
That covers the reads of `fillGap` too, whose height is an earlier answer's. A look-up now notes the height that it read at, and not the client's newest.

**Tests.** `TestALookUpThatALossOvertakesLeavesNoHeightOfTheLostBlocks` and `TestAnUpdateThatALossOvertakesConfirmsNoLostSale`. No test had needed a look-up to note its height; `TestADeviceNotesTheHeightAtWhichItsPaymentsWereLookedUp` does.
It was not tried on real nodes, and `fillGap` has no test of its own.

**Cost.** A sync that first hears of a loss while it settles must be run again.

**Tester.** With the fix taken out, its two tests fail as stated. But on seven real nodes at 10c839dc a tester still had a till call a lost sale confirmed for good, on the command line and in Chromium, when the device heard of the loss from a receipt while the answer was on its way ([893](893-a-paused-sync-confirms-a-lost-sale.md)); so "it keeps no answer" was true only if the sync's own client had heard. A late confirmation of the payer's own sync likewise left a lost payment never handed over again ([896](896-a-late-confirmation-wedges-a-payer.md)). At 9fb203f7, with both fixed, the same scripts ended with every payment paid.
