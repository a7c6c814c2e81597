Status: fixed

Found by: the model that attacked the fixes of 855, 872 and 892, at 10c839dc.

# 893: A paused sync confirmed a lost sale, if another program had told the device of the loss

**How it showed.** A till's sync was paused with its update on the way. A loss was accepted, and `receive` took a receipt that told of it. The sync went on, and called a lost 40.00 confirmed, for good.

**Cause.** The fix of [855](855-an-answer-that-a-loss-overtook.md) looked only at what the sync's own client knew. A device doubts its past once, as it hears of a loss.

**Fix.** The device itself, under its lock, refuses the verdicts, the list of stopped devices and the account's view from a read that was asked before a loss that it knows of.

**Tests.** `TestAnUpdateConfirmsNoLostSaleThoughOnlyTheDeviceHasHeardOfTheLoss`.

**Cost.** `Settle`, `Resolve`, `KeepStopped` and `FoundOn` in `device` take the epoch in which the read was asked, and their tests pass it.

**Tester.** Its finder ran the scripts again on seven real nodes at 9fb203f7. The overtaken sync kept nothing of the answer, and the sale was then handed in and paid, twice on the command line and once in Chromium. With the fix taken out, its test fails as stated.
A second tester ran both scripts at 37352486, on the command line and in Chromium, and the sale was paid each time; with the fix taken out, its test failed for the stated reason. In 84 trials on seven real nodes, a sync, a fetch or a retirement was to be paused at a random answer while a loss was accepted; no lost payment was called confirmed for good, but retiring showed 904 and 905.
