Status: fixed

Found by: a model that tested the core.

# 2433: Fares to one payee use up the day's names

**How it showed.** A member paid the ferry 0.50 twenty times, and synced after each. Her statement then lacked the name of a baker to whom she paid 0.80.

**Cause.** The ledger counted a payee once in each sync, even one that it had counted before.

**Fix.** It keeps the last twenty payees that it has counted for an account. This changes only version 3 of the rules.

**Cost.** Each account takes 80 more bytes of a node's memory, which is 24 MB for 300,000 members.

**Test.** `TestFaresToTheSamePayeesUseUpNoNames`.
