Status: fixed

Found by: the review of 13a9591, with the outside check's `late_receipts_settle`.

# 420: A saved spend is never paid if a backup gave its grant back and its payee comes late

**How it showed.** The check from outside, as `late_receipts_settle`: a receipt that was handed in after the claim window got `ahead` for ever.

**Cause.** The ledger forgot a grant that was given back when its claim window ended.

**Fix.** It keeps one amount for ever, which falls with each spend, in place of two amounts with deadlines. [309](309-retired-key-draws-what-it-gave-back.md) has the rule that keeps this from a thief, and the tests that changed.

**Tests.** `TestASpendWhoseGrantABackupGaveBackIsPaidHoweverLate`, `TestABackupThatGivesItsGrantUpVoidsNoReceiptOfItsOriginal`, and the stories, which no longer excuse lateness.

**Cost.** As in 309. A spend still waits while its account has no free credit.

**Second reader.** Its test fails if the ledger forgets the grant. Stewards who have only the console had no way to get a lost device's payee paid ([372](372-no-honouring-in-the-console.md)).
