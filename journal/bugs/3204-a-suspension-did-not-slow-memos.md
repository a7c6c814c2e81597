Status: fixed

Found by: a model that reviewed version 4.

# 3204: A suspension did not slow memos and pledges

**How it showed.** Nodes slow a suspended account's useless commands to 100 bytes a second, so that the stewards can stop a member who pads the archive. Memos and pledges kept their full rate, up to each device's budget.

**Cause.** `Futile` looked only at commands that have entries.

**Fix.** A suspended account's memos and pledges count as futile.

**Test.** `TestASuspendedAccountsMemosAndPledgesAreFutile`, in `internal/ledger`.
