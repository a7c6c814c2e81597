Status: fixed

Found by: the model that wrote the fix of 181 and 182, as a part of 343.

# 345: A draft that was made with no network stays good if the same recovery is made twice

**How it showed.** This was the part of [343](343-the-same-recovery-made-twice.md) that needs no liar. A loss is accepted, Ada's account is opened, and the stewards draft an order for it with no network.
Every node goes back to before that recovery, and is given the same order to recover again. Bo's account gets Ada's number, and her order falls on it. With four running nodes and the commands, it set his limit.

**Cause.** Such a draft names only the handover, which is the same in both histories. So it was exempt from the mark of [180](180-an-order-from-a-lost-epoch.md).

**Fix.** The drafter has a clock, and a draft lasts 14 days by it. One that expires less than 14 days after the ledger resumed was made before that, and is superseded.
It rests on the clocks as that mark does: what is left is [710](710-an-offline-draft-and-a-wrong-clock.md).

**Tests.** `TestADraftFromALostRecoveryIsVoidIfThatVeryRecoveryIsMadeAgain`, which was 343's, and `TestOnlyADraftIsVoidForNamingABlockFromBeforeTheLedgerResumed`. The case with running nodes was run once with the fix, and held; a draft made afterwards with no network was carried out. It is not in the suite, since it takes under ten minutes, and so a creeping start could defeat it (343).
Others spoke the old rule. The ledger's tests of lost epochs let an empty block bring the time up to date before they open an account. Their drafts last 14 days, as real ones do, and not 7; those of [182](182-an-order-from-a-lost-recovery.md) last 30, so that only the epoch's id can catch them. `orderFromALostEpoch` makes its good draft after the ledger has resumed, and not before.
After a loss, the simulation's orders that name only the handover last 14 days longer.

**Cost.** A draft that is made between an accepted loss and the ledger's next blocks, or by a clock that says so, must be made again. A draft's life is now one of the ledger's rules.

**Second reader.** Without the fix both tests failed. The changed tests still fail without the check of the epoch's id, or without the mark of resuming. Orders of every life were carried out after a loss, at once and for 90 days (`TestOrdersOfEveryLifeCanBeGivenAfterALossAtOnceAndWeeksLater`). A direct order got round the rule: [348](348-a-direct-order-and-the-same-recovery.md).
