Status: fixed

Found by: a model, as second reader of the fix of 345.

# 348: A direct order that names a lost block with the handover's time stays good

**How it showed.** In a test of the ledger. The first block after an accepted loss can still have the handover's time. Ada's account was opened in it, and the stewards gave an order for it that named that block and lasted a day.
Every node went back, and the same recovery was made again within that day. Bo's account got Ada's number, and her order replaced his recovery key. Nobody held the time back, as [343](343-the-same-recovery-made-twice.md) said that it took. It was not tried with running nodes.

**Cause.** Such an order names no later time than the handover's ([180](180-an-order-from-a-lost-epoch.md)), and is not a draft ([345](345-an-offline-draft-and-the-same-recovery.md)).

**Fix.** It is superseded if it names an account that was opened once the ledger had resumed, which its giver cannot have seen. The fix of 343 has since replaced this case.

**Test.** `TestADirectOrderThatNamesALostBlockWithTheHandoversTimeIsVoid`, seen to fail without the fix.

**Cost.** One more case in the ledger's rules. A command that was shown so old a block signs again by itself.

**Second reader.** Without the fix its test failed. By reading, the rule voids nothing on a ledger with no loss. An account that was opened just before the ledger resumed got round it: [349](349-an-account-opened-just-before-resuming.md).
