Status: fixed

Found by: the model that tested the clients, at a0af2978.

# 745: a device that `statement` had shown a payment was then shown a balance without it

**How it showed.** `statement` listed a sale of 40.00. With two liars, one honest node cut off and the other four slow, it then listed nothing, and `balance` said 0.00. It showed in two runs of two, and not if the first read was `balance`.

**Cause.** A device's reader refuses anything older than what the device has seen, but each caller had to note what it saw. `statement`, `device join` and the wallet's read of its account did not.

**Fix.** The reader notes the height of each answer itself.

**What failed on the way.** At first that hid a failure of the disk in the middle of a sync, and `TestLong_AWorkflowThatFailsAtAnyStepSaysSoAndCanBeRepeated` failed in CI. A sync still notes its own reads, and reports the failure.

**Tests.** `TestWhatADeviceHasReadItIsNeverShownTheLackOf`.

**Cost.** A read at a new height writes one record to the device. If the disk refuses that, the answer is still shown, and the height is not noted.

**Tester.** A second tester reran the case on real nodes with two liars (seed 7), and both later reads kept the 40.00. Thirty statements, which now write to the device, raced with thirty payments and thirty syncs on one folder, with no error and the right balance. The test fails with the fix taken out.
