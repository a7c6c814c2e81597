Status: open

# 182: An order from a lost recovery stays good

**How it showed.** In a test of the ledger, a loss was accepted, Ada's account was opened, and the stewards drafted an order for it with no network. All of that was lost, and a second recovery began from the same block. Bo's account got Ada's number, and her order replaced his recovery key.
No node lies in this. It was not tried with running nodes.

**Cause.** With no network, an order names the last handover. Two recoveries from the same block have the same epoch, height and time, and the mark of [180](180-an-order-from-a-lost-epoch.md) catches only later times.

**What could fix it.** As for [181](181-a-lost-epochs-order-and-a-slow-start.md), an order could name its epoch's id. That helps only if the two recoveries differ. Nothing was tried.

**Test.** `TestAnOrderFromALostRecoveryDoesNotTakeAnotherMembersAccount`, expected to fail.
