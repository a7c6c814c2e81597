Status: fixed

Found by: a model, as second reader of the fix of 386.

# 395: A smaller order to honour is accepted, and corrects nothing

**How it showed.** In a test of the ledger, a member honoured two waiting payments, of which the second was a thief's. Before either was paid, the member gave the order again for the first alone, as one who gets no answer is told that they may. It was accepted, and both payments were then paid.

**Cause.** Of the amounts that are honoured, the largest counts. So the correction does nothing, and its answer does not say so.

**Fix.** The ledger refuses an amount below what is honoured already, as it refuses a corrected pay-out. The member then knows, and can ask the stewards to replace the recovery key, which takes back all that was honoured.

**Test.** `TestACorrectedOrderToHonourIsNotCalledDoneWhileTheMistakeStands`, seen to fail first.

**Cost.** None that we know of, since such an order did nothing.

**Second reader.** The test failed with the fix taken out. In 400 random histories of a lost, paused, capped or suspended device, orders from the member and the stewards were held back, and mixed with part payments, restarts, lapses and new recovery keys.
The ledger paid what the last accepted order named, and never more. Without the fix, the first history paid more.
