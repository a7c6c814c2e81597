Status: fixed

Found by: a model, as second reader of the fix of 202.

# 371: One steward fills every archive

**How it showed.** A second reader of [202](202-one-member-fills-every-archive.md) had one steward propose an expired import again and again, as a lying node would order it. The ledger refused and archived 4,096 of them an hour, at 40 KB each. An order can be 256 KiB, which makes 1 GB an hour.

**Cause.** The quota of one steward or the clerk counts orders, and one that soon expires leaves it at the next hourly sweep.

**Fix.** Such an order keeps its place for at least a second for each byte. By arithmetic, that leaves about 4 KB a second. It is more than the runbook plans, but the orders bear the key, and its holder can be removed.

**Tests.** `TestLong_OneStewardsLargeOrdersCannotFillEveryArchive`.

**Cost.** A part of an import counts against the 4,096 for about eleven hours. An import of 300,000 members has 750 parts.

**Second reader.** Without the fix its test fails. Reading the quota for orders that are refused, repeated or dated far ahead found no way round it.
