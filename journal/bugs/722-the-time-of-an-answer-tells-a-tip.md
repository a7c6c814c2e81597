Status: fixed

Found by: not recorded. It showed in a trial with running nodes.

# 722: A stranger could find any device's tip by timing a query that named one spend over and over

**How it showed.** A member asked four running nodes about another's spend, 128 times in one query, each with a false receipt. On a busy machine the median answer took 43 ms if the spend was confirmed, and 3 ms if not.
So the stranger could tell when the device paid, which [250](250-any-member-reads-any-devices-tip.md) meant to stop. In the index alone, 500 copies of a confirmed spend took 101 µs, against 3.

**Cause.** A node checked a receipt's signature only if there was something to withhold, and looked up each copy of a spend only if it was confirmed.

**Fix.** It checks the signature of a shown receipt whether or not the spend is confirmed, and looks each spend up once. The same queries then took 22 and 21 ms, and the index 8 and 7 µs.

**What is not promised.** Nodes do not take the same time over what they withhold, as [SECURITY.md](../../SECURITY.md) has said since 250. One look-up of a confirmed spend still takes longer than none, above all if it must read the disk.
That adds up over different spends, so it may tell roughly how long a long log is. With 1,200 of them in the cache, the medians were 3.0 and 2.9 ms. We did not measure it with a cold cache.

**Tests.** `TestAStrangerCannotTimeASpendByShowingAFalseReceipt` and `TestAStrangerCannotTimeASpendByNamingItOverAndOver` fail without the fix. They compare the least of many times, which a busy machine does not lower.
`TestASpendThatIsNamedAgainIsToldAsIfItWereNamedAlone` guards the answers.

**Cost.** Some 45 µs for each shown receipt that is not confirmed, charged to the asker, and a sort of each query's spends. No format changed.

**Second reader.** Both tests failed without the fix. Forged hand-ins in an update told the exact tip in the same way, which is [801](801-forged-hand-ins-time-a-tip.md). The new sentence in SECURITY.md takes back no promise: the old one made none about time.
