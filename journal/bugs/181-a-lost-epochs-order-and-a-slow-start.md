Status: fixed

Found by: the model that wrote the fix of 180.

# 181: An order from a lost epoch stays good if the time resumes slowly

**How it showed.** In the test of [180](180-an-order-from-a-lost-epoch.md), the ledger's time first moved by an hour, and only then caught up. The lost order was carried out.
By our reading, liars can bring that about while some honest clocks have not been heard. Lost blocks that were dated after the resumption would do the same.

**Cause.** An order named its block by epoch, height and time, and both histories can have reached all three.

**Fix.** An order also names its epoch's id, the hash of the handover that began it. The ledger keeps every epoch's id, and an order with another is superseded, whoever signed it.
So an order from lost blocks names either an epoch that the loss ended ([380](380-a-lost-order-falls-on-another-member.md)), or one that this history never had. An ordinary handover voids no more than it did.
A drafter with no network has the id from the handovers that it knows. `order sign` shows it, and warns if it knows that epoch by another.

**What was weighed.** To bind an order to its account's key, and not only its number, would end drafting with no network, and leave out orders that name no account.
We meant to delete the marks of 180 and [183](183-honest-nodes-resume-in-two-steps.md). They stay, because one recovery that is made twice has one id, and they catch a part of that: see [343](343-the-same-recovery-made-twice.md).

**Tests.** `TestAnOrderFromALostEpochIsVoidEvenIfTheTimeIsHeldBack` and `TestADraftOutlivesAHandoverButNotTheLossOfItsEpoch`. Both fail without the ledger's check.
The first shares its steps with the tests of 180 and 183. Those made up the lost block's place, and would now have passed for want of any id, so they now run the lost history and take the order from it. They demand what they did.

**Cost.** An order that names an epoch after the first is 16 bytes longer, and its file has `seen.epoch_id`. A checkpoint has 16 bytes more for each epoch.

**Second reader.** `orderFromALostEpoch` is as strict as it was: its lost order is now one that had really been carried out. With running nodes and the commands, drafts from a lost epoch were superseded and `order sign` warned of them (`TestLong_DraftsFromALostRecoveryDoNotFallOnAnotherMember`).
