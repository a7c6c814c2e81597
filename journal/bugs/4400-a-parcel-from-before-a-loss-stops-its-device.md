Status: fixed

Found by: a tester, at 0442c302, and then at e5629717.

# 4400: A parcel from before an accepted loss stopped its device for good

**How it showed.** A phone packed a parcel and then synced, and a loss took that sync. Once it had opened the reply, every sync, parcel and surrender failed with `ahead`.

**Cause.** The device took only the verdicts `ahead` and `gap` as news of a loss. The parcel rested on nothing that was lost, so it was not refused. Its answer moved the device to the new epoch with the lost request as its basis, and later refusals then seemed late.

**Fix.** Whatever its verdict, the first answer after an accepted loss resets the basis if it knows less than the device was told. The device then takes that answer as usual.

**Test.** `TestADeviceGoesOnAfterTheReplyToAParcelFromBeforeALoss`, in `client`.

**Cost.** None. A device that an earlier release has already stopped in this way is not mended.
