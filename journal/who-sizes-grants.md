# Who sizes a grant

## The problem

`internal/ledger/policy.go` is 186 lines that divide an account's credit among its devices, and every version of it must replay for ever. Safety needs only the limit.
[The guessing](grant-sizing.md) had already moved to the device. Could the sum move too, so that the ledger only caps what it is told?

## The options

| Who names the grant | |
|---|---|
| The proposing node | Not built. It sees the same state, so it would size just as the ledger does. But a Byzantine proposer could then starve a device, or push all the credit onto one. Other nodes could stop that only by checking the sum, which makes it a rule again. |
| The device, as an **amount** | It runs the same policy on what its last answer told it, less what it has spent since. |
| The device, as a **fraction** of the credit | The same, but the ledger scales it by what has come in meanwhile. |
| Either, **asking again** | If the answer shows it short by a twentieth of the credit, it sends a second request at once. |
| The ledger | As it was. |

Commit 116c3b4 has the trial. It uses the real devices, client and ledger, but keeps each device's last answer inside the ledger, so that no format had to be invented.
It is generous in two ways: the answer tells every sibling's demand and grant for no bytes, and a device's first request is exact. It is mean in one: a device does not count the receipts that it holds.

## Results

Lowest to highest of seeds 21, 22 and 23, on which nothing was tuned. The first two rows are from `tallyline-lab trade`, on traces from `tallyline-lab trace` with those seeds: 12,500 members, 80 days, no promise broken.
The others are from `go run ./bench/sizing`, at a scale of 0.1, and 0.01 for the burst. Requests include fetches, and those that only give credit back.

| | The ledger | Amount | Amount, again | Fraction | Fraction, again |
|---|---|---|---|---|---|
| Trade: % of affordable payments refused | 8.21-8.40 | 8.86-9.06 | 8.21-8.46 | 8.21-8.44 | 8.19-8.43 |
| Trade: requests for a sync | 1.18 | 1.20 | 1.24 | 1.21 | 1.21 |
| five-tills: % refused | 0.5-0.9 | 2.1-2.2 | 0.5-0.8 | 1.9-2.1 | 0.6-0.9 |
| lives-on-income | 3.1-3.3 | 4.6-4.9 | 3.2-3.3 | 4.1-4.3 | 3.2 |
| suddenly-busy | 3.3-3.7 | 4.1-4.8 | 4.0-4.5 | 4.0-4.8 | 4.0-4.4 |
| uneven-devices | 0.5 | 0.7-0.8 | 0.7-0.8 | 0.5 | 0.5 |
| The burst: requests for each device that reconnects | 1.05-1.06 | 1.18-1.19 | 1.33-1.34 | 1.18-1.19 | 1.33-1.34 |

## The choice

**The ledger keeps the sum.** We had allowed half a point more refusals. An amount misses that on trade. A fraction meets it there, and misses it by a point or more for those who spend what they have just earned.
Asking again mends most of that, but in the burst one reconnecting device in seven then waits for two rounds, and the committee has 27% more requests when it can least afford them.

The gain was smaller than it looked, too. About half of `policy.go` would go. The rest decides when the reserve lends and whether a fetch is met, and must be a rule. The ledger would still keep each device's demand, for its siblings.
It would also have to tell them, masked, since payees see a grant. And that 15% stays free for a new phone would rest on every sibling's wallet, however old.

Tuning is not shut out. `device/habits.go` changes with any release of the wallet. A device can already name its amount, as `want`. And the sum itself can change with [a version of the rules](bylaws.md).

## Wrong guesses

- **That most syncs would need a second request.** On trade, 4% do with an amount, and 0.2% with a fraction. Only busy accounts feel it, and the burst is made of those.
- **That trade alone could decide it.** It would have chosen the fraction.
- Our first trial made a new device ask twice. That hid everything else, since most of a short workload's syncs are first ones.
