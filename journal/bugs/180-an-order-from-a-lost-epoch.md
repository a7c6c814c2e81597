Status: fixed

Found by: a model, as second reader of the fix of 380.

# 180: An order from a lost epoch falls on another member

**How it showed.** As [380](380-a-lost-order-falls-on-another-member.md), in a test of the ledger, but the lost blocks also had a handover. The stewards' order for Ada's account was delivered after the loss, and her key had Bo's.

**Cause.** The order named the same epoch that the loss begins, and a greater height. A recovery's block has the time of the last block that was kept, so the order was later by its time too.

**Fix.** The ledger notes the first block after the loss whose time is later. That brings the time up to date, past the lost blocks. An order that names a time between the two names no block that there is, and is superseded.

**Test.** `TestAnOrderFromALostEpochDoesNotTakeAnotherMembersAccount`, seen to fail first. It was not tried with running nodes.

**Cost.** One more mark in the state. It refuses no order that names a true block, but see [345](345-an-offline-draft-and-the-same-recovery.md). Since [181](181-a-lost-epochs-order-and-a-slow-start.md), it matters only in the case of [343](343-the-same-recovery-made-twice.md), whose fix has replaced this rule: the block that resumes the ledger begins a new roll.

**Second reader.** Without the mark its test failed. The mark depends only on blocks' times, so a replay makes it too. But honest nodes sometimes get round it ([181](181-a-lost-epochs-order-and-a-slow-start.md)), and so does an order from a lost recovery ([182](182-an-order-from-a-lost-recovery.md)).
