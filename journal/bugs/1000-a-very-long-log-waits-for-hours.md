Status: fixed

Found by: the lab, once [its payments were real](../an-honest-lab.md), at 610fe6f2.

# 1000: A very long log waits for hours

**How it shows.** `workloads/corners/long-logs.json --seed 77` breaks `eventually_confirmed`. Four devices carry 110,000 to 300,000 spends each. Each has 94,500 confirmed,
and then gets `over_budget`. By arithmetic, the longest would take ten hours more. Nothing is lost. The workload passed while the lab's entries had no notes.

**Cause.** A device's budget of archive is 2 MiB, and then 128 bytes a second. That held 300,000 entries of 7 bytes. Real ones take 13 to 39.

**What was weighed.** The last was built.

| Option | |
|---|---|
| A budget of 8 MiB | A liar with one member's key could then add four times as much, which `TestLong_OneLiarWithOneMembersKeyCannotFillEveryArchive` forbids. |
| Charge new entries a quarter of their bytes | A member who pays their own account could then keep up four times the rate for ever, which is more than the runbook plans for the whole ledger. |
| A third budget, of 6 MiB with a very slow rate, for full segments that are wholly new | It needs a field in the checkpoint, and a longer log in `TestALogThatIsOverTheBudgetIsOnlyDelayed`. Each new device would bring a fresh one, so it should be the account's. |

**Fix.** Under version 2, each account has 8 MiB for such segments, which refills at 4 bytes a second. A member can so add 8 MiB more than before, once, beside the 24 MiB that an account's devices already had.
We expected to need a faster allowance at admission too, but [packed entries](../smaller-entries.md) halved the bytes. With both, the workload kept every promise, and its longest wait was 89 s. Version 1 has the limit as before.

**Test.** `TestAnAccountHasOneBudgetForVeryLongLogs` in `internal/ledger`.
