Status: fixed

Found by: the model that built relays, as a question to check before their release.

# 3461: A lost move to version 4 barred the payers who had followed it

**How it showed.** The stewards accepted a loss that undid the move to version 4. A payee handed in a receipt from the lost epoch, and got `bad_tail`. Its honest payer was barred, and the sale was refused.

**Cause.** Version 3 cannot read a signed tail, and takes what it cannot read for a cheat's.

**Fix.** For one grant lifetime after a loss, a node under earlier rules refuses such a hand-in as `newer_version`. The payee keeps it, and it settles once the ledger has version 4 again.

**Cost.** In that time a cheat's signed tail does not bar it either. A lying node can still order the receipt, since version 3 cannot change. [The options](../relays.md#going-back-to-before-version-4) are in the journal.

**Tests.** `TestALossOfTheMoveToVersion4BarsNoPayerAndItsReceiptsSettleOnceThatIsMadeAgain` in `member`, and `TestATailOfVersion4IsKeptOutOnlyWhileItCouldBeFromAnEpochThatWasLost` in `internal/ledger`.
