# The checks from outside

Every run of [the two programs](../checks/PROMISES.md) since they came into the project, the failed ones too. `make check-outside` runs both.
The machine had 32 cores, and was busy with other work throughout.

| Commit | Program, seed and seconds | Result |
|---|---|---|
| 13a9591 | protocol 8100001 60, with `kill,wiped,freeze` | Broke `cap_counts_the_day` (bug 313) and `late_receipts_settle` (420). |
