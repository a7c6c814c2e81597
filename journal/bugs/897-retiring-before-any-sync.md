Status: fixed

Found by: the model that attacked the fixes of 894 and 895, at 9fb203f7.

# 897: A till that was retired before any sync did not know that it was dropped

**How it showed.** [895](895-retiring-first-pays-the-newcomer.md) came back if the newcomer also reported the till's key lost. And [894](894-a-lost-payers-receipt-holds-up-a-dropped-till.md)'s `retire --anyway` still failed until the till had synced once.

**Cause.** Only the answer to a sync tells a device that it is dropped, and settling went by a read.

**Fix.** After a loss since its grant, a device that has receipts sends a report before it settles. That takes the place of 895's read.

**Tests.** New cases of `TestANewcomerWhoGetsALostAccountsNumberCannotTakeOverItsTill` and `TestALostPayersReceiptHoldsUpNothingAtATillThatIsAddedAgainUnderAnotherNumber`.

**Cost.** From a loss until the next grant, `Settle` hands over the device's log too, and waits for a block.

**Tester.** On real nodes both of the finder's stories now end well: the newcomer gets nothing, and `retire --anyway` works with no sync first. Both new cases fail without the fix, and the tests' earlier cases are kept. But if one write fails during the report, the till goes on and hands its sale in to the newcomer (bug 874, in 4 of 12 runs); by reading, the read that this fix replaced would have stopped there.
