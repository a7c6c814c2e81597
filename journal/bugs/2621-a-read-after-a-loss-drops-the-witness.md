Status: fixed

Found by: the model that fixed a part of [2451](2451-a-thief-is-back-until-a-witness-syncs.md), with the in-process committee. It was not shown on the real programs.

# 2621: A device that only reads after a loss drops its witness

A loss took the report of a stolen phone. The member's other device then read its account without asking for a refill, as `serve` does between refills. It never restored the report, and gave no notice.
`serve` asks for a refill after any failure, so it would have to sleep through the whole recovery.

**Cause.** The same nodes signed the update, and an update names no epoch. The device took it for later news of the history that it knew, and kept it in its witness's place.

**Fix.** If such a read shows that a safeguard is gone, the device first asks a quorum for any handovers. After a loss it drops the answer, and its next try restores the safeguards.

**Cost.** One more round of calls, when a device that only reads finds that a pause has ended, a cap has been raised or the recovery key has changed.

A model that read the fix saw that a device which comes back after a rush only reads too.

**Tests.** `TestADeviceThatOnlyReadsAfterALossKeepsItsWitness` and `TestADeviceThatKeepsAnAppointmentFromARushAfterALossKeepsItsWitness`.
