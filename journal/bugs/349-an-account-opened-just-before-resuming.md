Status: fixed

Found by: a model, as second reader of the fix of 348.

# 349: A lost direct order fell on an account that was opened just before the ledger resumed

**How it showed.** In a test of the ledger, as in [348](348-a-direct-order-and-the-same-recovery.md). But Bo's account was opened as early as Ada's had been, in a block with the handover's time, or between the two steps in which honest nodes may resume ([183](183-honest-nodes-resume-in-two-steps.md)).
Half a day later her order replaced his recovery key. It was not tried with running nodes.

**Cause.** The fix of 348 covered only accounts that were opened once the ledger had resumed.

**Fix.** It covers every account that was opened after the loss's handover. The fix of [343](343-the-same-recovery-made-twice.md) has since replaced this case.

**Test.** `TestALostDirectOrderIsVoidForAnAccountThatWasOpenedJustBeforeTheLedgerResumed`, seen to fail in both cases without the fix.

**Cost.** An honest direct order for so new an account is superseded if it names a block with the handover's time, and the ledger resumes before it arrives. The client then signs again by itself.

**Second reader.** The change was read, and its test failed with the change taken out. It was not attacked further.

**Second reader.** Its test failed again in a later trial. By reading, an order that names only old accounts is still not covered, even if it names a new device: that is 343.
