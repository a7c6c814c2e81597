Status: fixed

Found by: a model, as second reader of the fix of 180.

# 182: An order from a lost recovery stays good

**How it showed.** In a test of the ledger, a loss was accepted, Ada's account was opened, and the stewards drafted an order for it with no network. All of that was lost, and a second recovery began from the same block. Bo's account got Ada's number, and her order replaced his recovery key.
No node lies in this.

**Cause.** With no network, an order names the last handover. Two recoveries from the same block have the same epoch, height and time, and the mark of [180](180-an-order-from-a-lost-epoch.md) catches only later times.

**Fix.** That of [181](181-a-lost-epochs-order-and-a-slow-start.md): an order names its epoch's id. The id covers the order to recover, and each draft of that has a random nonce, so two recoveries differ even if they ask the same.
If the very same order is carried out twice they do not, which is [345](345-an-offline-draft-and-the-same-recovery.md) and [343](343-the-same-recovery-made-twice.md).

**Tests.** `TestAnOrderFromALostRecoveryDoesNotTakeAnotherMembersAccount` and `TestTwoRecoveriesFromOneBlockDifferThoughTheyAskTheSame`. Both fail without the ledger's check.

**Cost.** As for 181.

**Second reader.** It held with running nodes, for a draft with a network and one with none (`TestLong_DraftsFromALostRecoveryDoNotFallOnAnotherMember`). The console, on a test ledger, took such a draft with no warning ([712](712-no-warning-of-a-lost-draft.md)), but its approval is superseded (`TestADraftFromALostEpochCannotBeApproved`).
