Status: fixed

Found by: a tester, at e5629717.

# 4194: `levy set --now` says that it is done, and sets no dues

**How it showed.** After `levy charge 5.00`, `levy set --monthly 5.00 --percent 2 --now` exited 0 with `repeated`, and the dues stayed at nothing.

**Cause.** The command skipped the rates whenever the charge's name was used, and never compared them with those in force.

**Fix.** It asks the ledger what the charge would be told, in place of its own copy of the rule for months. A charge that was made is a repeat only if the rates are in force too. Otherwise the command fails with `name_used`.

**Tests.** `TestLong_SettingTheDuesWithAChargeIsARepeatOnlyIfTheyAreInForce`, in `e2e`.

**Cost.** The same command after a later change of the rates fails, where it exited 0. It still changes nothing. The ledger keeps no record of which rates went with a charge, so that case cannot be told from a command that was never given, and of the two answers only the failure is true of both. `TestDuesUnderAUsedReferenceChangeNoRateAndVoidNoCorrection` and `TestLong_DuesThatAreRunAgainAreChargedOnceAndUndoNoLaterOrder` now demand that failure, and all that they demanded besides. `--now` needs upgraded nodes.
