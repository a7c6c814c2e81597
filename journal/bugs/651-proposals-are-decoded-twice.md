Status: fixed

Found by: CI.

# 651: A proposed order is decoded again while its block is applied

**How it showed.** `TestLong_OneStewardCannotStallABlock` allows a block 2 s. Under the race detector it needed about 1.4 s, and failed in CI at 2.3 s. [Bug 373](373-repeated-proposals-slow-a-block.md) had removed only what was new.

**Cause.** The verifier decoded each proposed order, encoded it to check its signatures, and threw both away. The ledger then decoded, encoded and hashed it again, on the one goroutine that applies all commands.

**Fix.** A verified command keeps the proposed order and both ids, as it already kept the entries of a sync.

**Tests.** `TestAProposedOrderIsNotDecodedAgainWhenItIsApplied`, in `internal/ledger`, counts what applying allocates: 335 KB before, 65 KB now, against 160 KB for the decoded rows.
The test that showed it is unchanged, and runs among the others again. Under the race detector, at a load of 120 on 32 cores, its block took 1.3 to 1.9 s before, and takes 0.08 to 0.14 s now, in three runs each.

**Cost.** A proposal that waits for its block holds its decoded order, up to eight times its own size, as an order that is given directly always did.

**Second reader.** Its test fails if the order is decoded again. By reading, every verifier, that of the archive too, decodes the proposed order, and nothing reaches the inbox but a verified command.
