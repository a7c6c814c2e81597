# Planting bugs to test the tests

A reviewer planted ten plausible bugs in the ledger, the device and the client, and those packages' tests caught three.
`make mutate` now plants thousands, lists each that the package's own tests miss, and fails below 90% killed.
`MUTATE=device/pay.go` picks a file or a folder. A package takes one to four minutes on five cores.

## The tool

| Option | Outcome |
|---|---|
| go-mutesting's maintained forks, ooze | Could not be fetched where this was written, so not tried. |
| gremlins 0.6.0 | Changes operators only, takes any failure of `go test` for a kill, and compiles each mutant. On `protocol`, after most of the new tests, it killed 381 and missed 15, in eight minutes on six cores. It called 107 more uncovered, nearly all in constants and `case` conditions, which Go's coverage does not mark. |
| **Our own, now `tools/mutate`** | Compiles every mutant into one test binary, switches one on at a time, and runs only the tests that reach it. 1,260 mutants of `protocol` took 29 seconds on ten cores. |

It removes statements, leaves out a literal's fields, makes conditions always true or false, leaves out each part of a condition,
moves boundaries, changes arithmetic, takes a bound out of `min` or `max`, and flips returned booleans. It does not change constants.
Every mutant compiles. One counts as killed only if a test fails twice running. An endless loop is told by its processor time.
A mutant that no test reaches is not killed, nor is one whose test runs out of wall time. The ledger's exhaustive model is not run.

| Package | Before | After |
|---|---|---|
| `protocol` | 61.5%, 759 of 1,235 | 94.9%, 1,228 of 1,294 |
| `device` | 60.5%, 593 of 980 | 91.7%, 1,076 of 1,173 |
| `internal/ledger` | 61.2%, 765 of 1,250 | 94.2%, 1,434 of 1,522 |
| `client` | 61.8%, 416 of 673 | 90.0%, 668 of 742 |

`client` later fell to 81.5%, and was [brought back](fewer-cases.md#the-tests) to 92.3%. The code grew between the two columns. Each change of the rules that arrived meanwhile cost its package one or two points, so run it after one.

## What it found

Much was tested only from other packages: statements, bounces, the overview. But these packages' tests also let all capped devices share
one account of spends, an outcome not chain to the one before, a receipt show another key's grant, and a fork release its original's escrow.
Reading survivors found [one real bug](bugs.md#a-payer-was-told-confirmed-for-a-spend-to-an-account-that-a-recovery-had-lost), and three steps that only repeated others.

## The survivors that touch money

| Where | Survivor | Why it stays |
|---|---|---|
| `protocol`: postings, entries, amounts, tails | `<=` for `<` at an advance of 0; a first check of a number or a seal left out | The value cannot occur, or the next check refuses it with the same code. |
| ledger: caps, grants, releases | a shortcut for no cap, no advance, nothing released or nothing owed left out | The long way gives the same result. |
| ledger: caps, `household`; device: `Basis` | a bound of `MaxAmount` or `mostFree` left out | It guards against overflow, at sums that no test builds. |
| ledger: `drainedLimit`, `Overview.Sum` | the old limit, or the sum, left out | They differ only once the invariant is broken. |
| ledger: `refill` | a copy of a request restates a hold | It needs a grant lifetime of under an hour. |
| ledger: `givenBack` | a lapsed grant kept a moment longer in its place; a release of nothing noted | It counts for nothing once lapsed, and is no more than the escrow. |
| ledger: `withinStatedGrant`, `judge`, `target` | boundaries and bounds that another condition implies | No input tells them apart. |
| device: clock, inbox | a boundary moved by a millisecond; a reading saved up to a minute later | No promise is that fine. |
| device: `adopt`, `surrender` | one guard of `wonBeforeAsking`, or a clearing of requests, left out | Another guard, or the ledger, covers the usual case. **A gap** for backups whose requests cross their original's. |
| device: `claim` | the curves' shapes | They are tuning, which [traces](grant-sizing.md) judge. |
| client: `fate`, `Surrender`, `giveBack` | a displaced receipt called forged; how many more requests a backup or a barred device sends | **Gaps.** Neither pays a receipt that the statement lacks. |

The other survivors size buffers, time retries, or leave a lock held, which stalls the test and is not counted as a kill.
