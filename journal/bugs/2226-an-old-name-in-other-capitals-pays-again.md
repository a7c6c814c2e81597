Status: open

Found by: a model that reviewed the fixes to bills.

# 2226: A name that version 2 stored pays again in other capitals

**How it shows.** Version 2 paid under `--id Wages-Jan`. After the upgrade, `--id wages-jan` pays again.

**Cause.** Version 2 kept only a hash of the name as it was written, from which no other spelling can be recognised. Names that later builds store are not affected.

**Test.** `TestANameThatVersionTwoStoredPaysOnceInAnyCase`.
