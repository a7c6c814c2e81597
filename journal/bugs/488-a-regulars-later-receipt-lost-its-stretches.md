Status: fixed

Found by: not recorded.

# 488: A regular's later receipt waited for ever if its earlier one was refused

**How it showed.** A till called two long receipts of one device good. The first was of a log that had lost a fork, so its [stretch](475-a-payees-signal-is-not-always-enough.md) barred the payer. The second stayed waiting, sync after sync.
So it did even when it was of the log that the ledger had, and would have paid the till 20.00.

**Cause.** The till dropped the stretches of a receipt whose tail reached one that it had called good. It cannot see whether the two are of one log, or whether the first will settle.

**Fix.** Every receipt keeps its stretches. A sync still sends them only where the receipt before does not bring the ledger far enough. A receipt that was shown without them was [490](490-a-short-receipt-behind-a-refused-one.md).

**Tests.** `TestARegularsLaterReceiptIsDecidedThoughItsEarlierOneIsRefused`. `TestARegularsReceiptsKeepItsEarlierEntriesOnce` demanded the old rule.
It is now `TestARegularsEarlierEntriesAreSentOnce`, which demands that all keep their stretches, has 100 receipts for 10, and also bounds the calls.

**Cost.** Room. A payer who pays one till thousands of times with no signal leaves it a copy of the log so far in each receipt past the 501st, where it left the last 500 entries.

**Second reader.** The change was read, and the first test failed with it taken out. The changed test gives up only the demand that was the bug, and asks more otherwise. It was not attacked further.

**Second reader.** Later, a till was shown 600 random sets of two to six whole receipts, from one log or several forked ones, in any order and with restarts. With nodes that accuse, none was left waiting, each that it called paid was paid, and no receipt was refused without a bar. In four, a receipt that it had turned away as a fork was paid after all, in the tail of a later one.
