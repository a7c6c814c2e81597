Status: open

# 180: An order from a lost epoch falls on another member

**How it showed.** As [380](380-a-lost-order-falls-on-another-member.md), in a test of the ledger, but the lost blocks also had a handover. The stewards' order for Ada's account was delivered after the loss, and her key had Bo's.

**Cause.** The order named the same epoch that the loss begins, and a greater height. A recovery's block has the time of the last block that was kept, so the order was later by its time too.

**What was tried.** The ledger marked the first block after the loss whose time is later, and superseded any order that named a time between the two. The test then passed, and so did the ledger's short tests.
But the mark changes what a checkpoint holds, so the frozen data must be remade with it. And it fails if the time first moves by only a little, which by our reading liars can bring about.
The whole fix is for an order to name its epoch's id, which changes its format.

**Test.** `TestAnOrderFromALostEpochDoesNotTakeAnotherMembersAccount`, expected to fail. It was not tried with running nodes.
