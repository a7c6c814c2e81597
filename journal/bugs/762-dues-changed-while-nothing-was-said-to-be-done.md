Status: fixed

Found by: the model that tested the wallet and the console, at a0af2978.

# 762: an order changed every member's dues, and its steward was told that it did nothing

**How it showed.** A steward set the dues to 5.00 and 1%, and charged a month at once. Then she did the same with 10%. The console said that another order had done this already, and the ledger took 10% of every sale. The command line said the same. It showed in three runs of three.

**Cause.** Such an order has two parts. The ledger sets the rates again and leaves out the charge, as [the protocol](../../docs/protocol.md) says, so that a steward can correct a rate. It answers `repeated`, and the programs and their documents put that as "nothing was done".

**Fix.** For dues, the command line, the inbox and the console now say that the dues have been set as the order says, and that the month was not charged again. The ledger is unchanged.
cli.md and console.md said that such an order does nothing, and now agree with the protocol. Making that true instead would leave a mistaken rate in force, which `TestLong_DuesThatAreRunAgainAreInForceAndChargedOnce` forbids.

**Tests.** One that `TestDuesUnderAUsedReferenceChangeNoRateAndSaySo` has since replaced. The browser test of two proposals for one month now demands the new words as well as the old.

**Cost.** None. In JSON, `repeated` on dues still speaks only of the charge.

**Tester.** On seven real nodes, the console in Chromium, an order's file and a proposal each said that the dues had been set and the month not charged again, and the rates in force agreed. Its test fails without the fix, for the stated reason, and the browser test that was changed only demands more.
A file that is submitted a second time gets its first answer again, so it says "The dues have been set as this order says" even if a later order has changed them; it changes nothing.

**Later.** That fix narrowed a promise. [852](852-repeated-dues-still-set-the-rates.md) made the ledger keep it, and replaced both tests of the command line that are named here.
