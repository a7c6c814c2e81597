Status: fixed

Found by: a model that reviewed the change, with the real programs.

# 1684: A closed account was told to fetch its money

**How it showed.** A leaver with 62.00 left over synced, and then tried to pay 1.00. The command line said to use `--fetch` where there is signal, which cannot work.

**Cause.** The advice went by the free credit alone.

**Fix.** The refusal says that the account is closed, suspended or paused, and what to do about that.

**Tests.** `TestALeaverPaysNothingAfterItsNextSyncAndIsReportedUntilSettled` in `e2e`.
