Status: open

# 490: A short receipt that was called good waits for ever if the one before it is refused

**How it shows.** A till calls a long receipt good. The same device then shows another without its stretches, which is called good too, since its tail reaches the first.
The first one's stretch proves a fork, so it is refused and the payer is barred. The second stays listed as waiting, and is neither paid nor refused. It takes a copied or tampered device.

**Cause.** Its hand-in gets `gap`, which decides nothing, and the till has nothing to fill the gap with. This is what remains of [488](488-a-regulars-later-receipt-lost-its-stretches.md).

**What was tried.** Nothing yet. To refuse it with the first could be wrong: it may be of the log that the ledger has, and is then paid if its payer syncs. It could turn pending, as `needs_payer`, so that its whole text completes it.

**Test.** `TestAShortReceiptThatWasCalledGoodIsDecidedThoughItsEarlierOneIsRefused`, expected to fail.
