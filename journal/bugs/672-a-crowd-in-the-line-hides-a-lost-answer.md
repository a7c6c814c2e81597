Status: open

# 672: On a slow committee, a crowd in the line keeps a lost answer back

**How it showed.** In a test of one node's admission, each order took 2 s to be confirmed, and 40 callers sent copies of an answered order, padded with signatures. The stewards' own copy got `busy` after 15 s.
Without the wait that [670](670-copies-of-an-answered-order-fill-blocks.md) added, it got in within a second. With 16 callers it took up to 13.5 s, and with orders confirmed in 0.3 s and 40 callers, 6.5 s.

**Cause.** A turn in the line now lasts until there is room, so each heavy copy ahead costs a confirmation's time. The callers must be in as many networks, or share the sender's address: nothing else tells their copies from hers.

**What is at stake.** Only the answer is late. The order has counted once, and new orders and syncs are not held up. That is less than the harm of 670, so its fix stays.

**Not built.** A line of their own for light orders would only make the attack some times dearer, since the attacker can send light ones too. A cure would give the old answer without a place in a block.

**Test.** `TestACrowdOfCopiesDoesNotKeepALostAnswerBack`, in `internal/node/admission`, is expected to fail.

**Second reader.** The test runs on a simulated clock. It failed in the same way in all of 32 runs under the race detector, 12 of them six at a time on two busy cores.
