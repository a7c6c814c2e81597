Status: fixed

Found by: a model that used release 1.0.0 as a seller does.

# 1081: The wallet's export does not add up to the balance

**How it shows.** After a bounce, or with a receipt that was not confirmed, no column of the file added up to the balance. Income had the kind `spend`.

**Cause.** The file had each payment's amount, whatever had become of it, and the ledger's own words.

**Fix.** The column `balance_change` has what each payment has done to the balance that the wallet shows. Kinds and statuses are in the screens' words.

**Test.** `TestAnExportAddsUpToTheBalanceInTheScreensWords` in `web/internal/wallet`.
