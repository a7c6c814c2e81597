Status: fixed

Found by: a trial of the real programs at ded9d1a5.

# 1200: An import dropped balances, and opened an account named Total

**How it showed.** A file with a `balance` column opened every account at 0.00, without a word. A last row "Total" became an account with the sum of all limits.

**Cause.** Unknown columns were ignored, and every row was a member.

**Fix.** An import refuses a balance that is not zero, and a row of totals, and names each column that it leaves out. See [tables](../tables.md).

**Tests.** `TestAnImportLosesNoBalanceAndOpensNoTotal` in `app/steward`.
