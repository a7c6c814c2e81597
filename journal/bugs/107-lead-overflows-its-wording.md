Status: fixed

Found by: the review of 13a9591.

# 107: One steward and one liar halt the ledger for good

**How it showed.** An order to recover had a lead of 2^58 ms and a minute. Its co-signers read "1m0s ahead". A lying node then offered a block dated in the year 12000, which was adopted.

**Cause.** The lead had no bound, and its sentence turned it into nanoseconds, which overflowed.

**Fix.** The lead is at most a century, as the bylaws' periods are, and is worded in days. [318](318-console-hides-what-is-signed.md) has the rule for all other fields.
We kept the bound wide, because a recovery must be able to keep blocks that clocks really did misdate by years. Enough stewards who read "36500 days" can still order it.

**Tests.** `TestAnOrderToRecoverAllowsNoMoreLeadThanItSays`. The review's test ran a committee only if the order was accepted and read as before, so this one holds just those two conditions.

**Cost.** A longer lead is now `malformed`.

**Second reader.** Without the bound, its test failed. By reading, the sentence has no other number that can overflow, and neither the inbox nor the console takes an order to recover.
