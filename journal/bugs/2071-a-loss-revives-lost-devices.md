Status: fixed

Found by: a model that reviewed the work, with the real programs.

# 2071: An accepted loss revives lost devices and replaced recovery keys

A member reported a phone stolen and replaced the recovery key. Those blocks were lost, and both of the thief's keys worked again. Since [1880](1880-a-loss-revives-withdrawn-keys.md) a device warned of it, but the member had to act. A new phone gave no warning, since its own enrolment was lost too.

**Cause.** The ledger that goes on cannot know what the lost blocks withdrew.

**Fix.** Each update that a device reads is signed by f+1 nodes, and shows the account's recovery key, pause and lost devices. A device keeps one as a *witness*, and replaces it when those change. After a loss its sync sends the witness in the order `restore_safeguards`, of version 3, even if the ledger no longer knows the device. The ledger restores whatever is later than its own last decision.

At first the first witness decided the key. A model that tested the fix showed that a stolen phone could then bring back a stolen key which the lost blocks had gone on to replace. Now the latest witness wins, though such a key works until that one comes.

| Option | Why not |
|---|---|
| No new credit until each member confirms | Every member would be stopped, and a thief with the old key could confirm first. |
| The device pauses the account | The old key lifts a pause, and a device whose enrolment was lost cannot give one. |
| Keep the confirmation of the order | Only the program that gave the order has it, and that may keep nothing. |
| Believe the nodes of any past committee | A witness sets a recovery key, so whoever had three discarded disks could take any account. |

**Cost.** A device keeps up to 32 KiB more, and usually about 1 KiB.

The time before any witness comes is [bug 2451](2451-a-thief-is-back-until-a-witness-syncs.md).

**Test.** `TestLong_AThiefIsShutOutAgainOnceTheNewPhoneHasSyncedAfterALoss`, `TestADeviceShutsOutAgainWhomAnAcceptedLossHasLetBackIn`, `TestAWitnessRestoresOnlyWhatALossHasUndone` and `TestAWitnessCountsOnlyAfterALossAndWhileEnoughOfItsSignersServe`.
