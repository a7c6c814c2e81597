Status: fixed

Found by: a model that tested the core.

# 2900: A witness whose own payments waited after a loss restored nothing

**How it showed.** The lost blocks held a report of a stolen phone. The member's other phone had paid more than the account now had free, so each of its syncs failed with `ahead`. The stolen phone was renewed, the old recovery key worked, and nobody was warned. A thief who synced first could bring that about.

**Cause.** A device showed its witness only after it had read the account, or if it was stranded. A sync whose log cannot be confirmed reads nothing.

**Fix.** Every failure that is about the device's own log now counts as being stranded did: the device shows its witness, and the ledger decides what is left to restore. A model that tested this found that the notice of the lost report then stayed, and that none came of a lost cap. So the device also reads the account afterwards.

**Cost.** One order and one read, once. If that restores a pause, the device's waiting payments also wait for the pause to end.

**Test.** `TestAWitnessWhoseOwnPaymentsWaitStillShutsTheThiefOut`, in `member`.
