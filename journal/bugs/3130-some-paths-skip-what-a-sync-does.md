Status: fixed

Found by: the models that tested the fixes before release 3.0.0.

# 3130: Some paths skip what a sync does

**How it showed.** The wallet's reads between syncs did not cut a capped grant. After an accepted loss, `surrender`, `pay --fetch` and paying a request restored no report of a theft. A running `serve` called a lost bill `confirmed` for a minute or more.

**Cause.** Only `Exchange` took those steps, and each other path had its own way to the committee.

**Fix.** They now share [one function](../one-way-to-the-committee.md).

**Cost.** After a loss, a device's first use of the network takes up to three more requests. A read that cuts a grant also hands over the log.

**Tests.** `TestAReadBetweenSyncsCutsACappedGrant`, `TestWhateverADeviceAsksAfterALossItRestoresTheReportOfATheft` and `TestLong_ARunningServiceHearsOfALossWithoutBeingAsked`.
