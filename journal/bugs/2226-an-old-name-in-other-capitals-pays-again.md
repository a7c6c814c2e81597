Status: fixed

Found by: a model that reviewed the fixes to bills.

# 2226: A name that version 2 stored pays again in other capitals

**How it showed.** Version 2 paid under `--id Wages-Jan`. After the upgrade, `--id wages-jan` paid again.

**Cause.** Version 2 kept only a hash of the name as it was written.

**Fix.** A device that has such hashes tries a new name's other spellings against them. It tries all of them for a name of up to 16 letters, however many digits and signs it has. A payment is called paid only if a hash matches. Longer names are [2422](2422-a-long-old-name-in-scattered-capitals.md).

**Cost.** On a device that paid under a name with version 2, each new name costs up to 82,000 hashes. That took 0.1 ms for `order-1234`, about 20 ms for a name of 30 letters, and under 0.1 s for the longest. The record has a new kind of part.

**Test.** `TestANameThatVersionTwoStoredPaysOnceInAnyCase`.
