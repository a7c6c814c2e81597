Status: fixed

Found by: the model that tested the clients, at a0af2978.

# 741: A till that lost its history disowned its own sales for good

**How it showed.** On a till that had replaced an older device, the folder `history` was deleted, as the documents allow, or one byte of it was damaged.
After that the till refused for ever to refund its earlier typed sales, with `not_its_refund`. New typed payments were pending with `wrong_till` until their payers synced, and so dropped out of the takings. The wallet did the same.

**Cause.** A device's turn dates from when it first heard that the older devices were gone ([408](408-good-at-two-devices.md), [461](461-refunded-before-it-was-lost.md)). The ledger does not know that date, and only the history had it. An empty history dated the turn afresh.

**Fix.** The device works out its turns, and keeps them in its own record. The history has only a copy, which is written afterwards, and again with each view of the account.
The rule for a turn is as it was. A device with no history to check a typed payment against still keeps it as pending until it syncs.

We did not date the turn from the loss, which the ledger could attest. That is earlier, so it would give the successor more of the payments that the old device may still take ([435](435-lost-till-still-in-use.md)).

**Tests.** `TestATillThatLosesItsHistoryKeepsItsOwnSalesAndTakesNoneOfTheOldTills` and `TestAWalletThatReplacedAnotherKeepsItsSalesWhenItsViewOfTheAccountIsLost` fail without the fix.
`TestATurnKeepsItsDateUntilARollbackUndoesTheLoss` holds the order of views. The tester's script showed the bug in neither of its two cases after the fix.

**Cost.** The record has a new kind of part, of 35 bytes, which is written when a turn begins or ends. An earlier build refuses a device that has it.
A successor whose folder is from an earlier build dates its turn afresh once, at its next sync. Each view of the account takes the device's lock once more. `History.KeepAccount` takes the device, and not its number.

**Tester.** A second tester reran the case on seven real nodes, with the history deleted and damaged, and the till kept its sales; the client's and the device's tests fail with the fix taken out. The fix brought a new fault ([747](747-a-till-acted-on-a-copy-of-its-turn.md)): if the log's fsyncs fail during `balance`, the history's copy of the turn is wiped, and the next typed sale is `wrong_till`, which the build before did not do. A successor made by the earlier build disowned its earlier sale after the upgrade, in two tries of two. That is the cost that the page names, though it does not say that this is the bug's own harm.
