Status: fixed

Found by: a model, as second reader of the fix of 670.

# 671: Copies of many accounts' answered orders fill a slow committee's blocks

**How it showed.** In a test of one node's admission, two copies each of answered orders about 40 accounts, padded with a stranger's signatures, left a weight of 4,960 waiting. A block holds 4,096. A steward or a lying node can read such orders in the blocks.

**Cause.** The fix of [670](670-copies-of-an-answered-order-fill-blocks.md) bounded each account's copies, and not their sum.

**Fix.** All the orders that are sent again, and have not waited in line, may together weigh a quarter of a block and one order more. Others join the line.

**Test.** `TestCopiesOfManyAccountsOrdersLeaveRoomForSyncs`, in `internal/node/admission`, fails without the fix. The attack was not run against a whole committee.

**Cost.** During such an attack everybody's lost answers go through the line, and an order that has expired gets `busy`. Seven nodes together can still have more than a block's worth waiting, but cannot build up more.

**Second reader.** Its test fails without the bound. With no attack, orders about 100 accounts that were sent again at once, and took 2 s each, all got in: at once with up to five signatures, and within 3 s with seven. The sums came back to zero after refusals and expiries.
By reading, the attack that sends others to the line needs only one address: nine or so padded orders about five accounts, which may be members' own expired ones.
