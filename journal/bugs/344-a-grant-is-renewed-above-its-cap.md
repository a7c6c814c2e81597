Status: fixed

Found by: a model that held the documents' promises against the code, as a part of 355.

# 344: A grant is renewed above its cap

**How it showed.** This was a part of [355](355-a-cap-does-not-hold-an-earlier-grant.md). A tampered phone that was capped at 2.00 synced daily until 30 days after its grant would have expired, and then paid all its 10.00 at once.

**Cause.** The ledger advised the device to give the excess back, and renewed a live grant whether or not it did. It also renewed an expired one above its cap, if the device showed a spend that had to wait.

**Fix.** No request wins while the escrow is above what the cap allows. Its spends are confirmed as before, and the verdict is `cap_reached`.
The device then cuts its grant, and asks again in the same sync; that request carries the release, and wins. If signal is lost between the two, it pays what its cap allows, until the old expiry.
We did not answer `held`, as for an expired grant, because the device would surrender everything, and one that then lost signal could not pay at all.

**Tests.** `TestAGrantIsNotRenewedAboveACap` and `TestAWaitingSpendDoesNotRenewAGrantAboveACap` fail without the fix. For the honest device:
`TestAGrantAboveACapIsHonouredAndIsRenewedOnceItFits`, `TestOneSyncCutsAGrantToANewCapAndRenewsIt`, `TestADeviceThatLosesSignalAfterCuttingItsGrantStillPaysWhatItsCapAllows` and `TestAFetchWithinANewCapSucceeds`.

**Cost.** The first sync after a cap is lowered takes two exchanges, as it did, but the grant is now renewed only by the second. `cap_reached` can come with an allowance.

**Second reader.** In 300 random histories of changing caps, payments, hand-ins, and lost, late and repeated requests and answers, every spend was confirmed and the device was renewed (`TestAnHonestDeviceComesThroughAnyChangesOfItsCap` keeps ten). Two faults were found in the client's second request: [346](346-a-sync-that-cuts-a-grant-reports-nothing-left.md) and [347](347-a-hand-in-overtakes-the-cut-of-a-grant.md).
