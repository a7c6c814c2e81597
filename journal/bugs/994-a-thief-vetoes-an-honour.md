Status: fixed

Found by: the tester who attacked the fixes of 277 and 993, at ad587433.

# 994: After a loss, a thief could keep a lost phone's payees from being paid

This was what was left of [907](907-reported-lost-after-a-loss.md) and [993](993-an-honour-pays-the-thief.md).

**How it showed.** A phone paid a shop 70.00 from a grant that an accepted loss took, and was stolen and reported. The shop handed in. The thief signed another payment with that number, so the device was barred, and the stewards' honour was refused.
If the thief came first, and the stewards did not have the shop hand in, the honour paid the thief.

**Cause.** An honour named a number and an amount, so the ledger could not tell which side of a fork it meant.

**Fix.** The order names each sale, by the claim number that its payee's till shows. The ledger pays those very entries, within the order's amount and the account's free credit, even if the device is barred and the thief's side waited first.
Only the stewards can name sales, and only for a lost device after a loss. An honour that names none no longer goes beyond a known grant, and is refused for a lost device that has won no grant since the loss. So there is no step to leave out.
A till no longer gives up a forked receipt from before a loss while nothing is confirmed under its number, or it would not hand that in again.

**Why not the head.** A payee cannot open its receipt's tail, so it does not know the head. The ledger knows only that of whoever came first. And a head would vouch for earlier entries that nobody had looked at.

**Tests.** In `client`: `TestAThiefsForkDoesNotStopTheHonourOfWhatWaitedFirst`, `TestNamedSalesArePaidAndAThiefsAreNotWhoeverComesFirst` (three thefts, each in all 24 orders of events), `TestAThiefWhoSignsATrueSaleUnderAnotherHeadStopsNoLaterOne`,
`TestNamedSalesArePaidOnlyWithinTheOrdersAmountAndTheAccountsCredit`, `TestOnlyTheStewardsNameSalesAndAfterALossTheyMust`, `TestASaleWhoseNumberAThiefHasTakenIsMadeGoodAndTheNextIsHonoured`.
On the real programs: `TestLong_AfterALossTheStewardsHonourASaleByItsClaimNumberThoughAThiefCameFirst`. Also `TestClaimNumbersAreReadOnlyWholeAndInARow` and `TestAnHonourIsDraftedByNumberOrByClaimNumbers`.

**Cost.** The order and the checkpoint change format. The stewards need a claim number for every sale, with none missing, and the member can no longer honour such a device at all.
A forked receipt from before a loss waits at its till until its number is used, which may be never. A barred device's confirmed entries may come from both sides of its fork.

**What it does not cover.** A thief can still spend what the ledger knows the phone to carry, as in any theft. If that takes a sale's number first, the sale is lost to a fork like any other ([423](423-a-copy-cheats-offline-payees.md)), and the stewards make it good. The sales after it can be honoured.

**What failed on the way.** The first fix of 907 honoured whatever waited at a barred device, which paid the thief.
