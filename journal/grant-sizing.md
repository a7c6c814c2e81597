# Sizing grants

## The problem

[On real trade](real-trade.md) the [first policy](first-grant-sizing.md) refused a fifth of affordable payments. A sole phone carried
everything, so losing it left nothing for a month. And its guesses were rules of the ledger: changing one constant made every archive unreadable.

## Who guesses

| | |
|---|---|
| The ledger, from what it sees | Each tuning is a new version of the rules, kept for ever. It also cannot know about signal, or what was refused. |
| The device, which asks for an amount | The ledger's rule is one line. But the device does not know what has come in since it last synced, so it often takes a second request ([measured later](who-sizes-grants.md)). |
| **The device makes a claim, and the ledger does the sum** | Chosen. A claim is a need and a share, so one request is still enough. |

All that was tuned is in `device/habits.go`, and a release of the wallet can change it. What stays in the ledger are the things
promised to members: 15% is kept free, large earnings are not handed out unasked, and when the reserve lends. A thief gains nothing by
a false claim, since `want` could always take what is free, and a cap bounds both.

## Results

Percent of affordable payments refused by `tallyline-lab trade`, for 12,500 members and 80 days. The traces are those of [the review of real trade](real-trade.md), and they and [the assumed devices and signal](../docs/lab.md#real-trade) have seeds 11, 12
and 13; the tuning was on 1 to 6. "Before" is the review's replay of b47dd1c. No promise was broken in any run.

| | Before | Target | Seed 11 | 12 | 13 | By value |
|---|---|---|---|---|---|---|
| A cushion of 15 days, from the device in hand | 19 | 8, **missed** | 8.06 | 8.42 | 8.58 | 15 to 16 (was 39) |
| of members in town | 16 | 1.5 | 1.07 | 1.07 | 1.17 | |
| with another device at hand on half of all days | 17 | 6 | 5.70 | 5.91 | 5.94 | 12 |
| A cushion of 3 days | 27 | 16, **missed** | 16.7 | 17.4 | 17.2 | 27 to 28 |
| A cushion of 60 days | 8 | 5 | 4.25 | 4.42 | 4.51 | 6 |
| 15 days, if nobody says that they nearly always have signal | | | 8.91 (town 3.58) | | | 17 |
| 15 days, with no reserve | | | 8.33 | | | 16 |
| A year of 3,000 members | 11.6 | | 7.53 | | | 18 (was 37) |

At the end the reserve had lent 2.2 to 2.6% of all limits, and 5.3% after the year; before, its peaks were 5.2% and 7.5%.

Our own workloads, by `go run ./bench/sizing -scale 0.1`, lowest to highest of the same seeds. The last column is for devices that have signal
when they pay, and fetch what they lack, as the wallet now does.

| | Before | Now | With signal |
|---|---|---|---|
| uneven-devices | 0.21-0.26 | 0.43-0.50 | 0 |
| suddenly-busy | 3.0-3.7 | 3.4-3.8 | 0.01-0.07 |
| few-units: a few units over five devices | 15.4-17.5 | 13.4-17.0 | 6.3-7.2 |
| five-tills: all pay out of what the vendor earns | 0.74-1.15 | 0.51-0.93 | 0-0.01 |
| back-after-expiry | 0.03-0.10 | 1.4-1.8 | 0 |
| lives-on-income | 1.2-1.4 | 3.1-3.2 | 0-0.08 |
| long-outage: five devices spend alike | 1.5-1.7 | 3.0-3.2 | 0 |
| stranded: the first device is lost, with no reserve | 22 | 38 | 10 |

So without signal the last four are worse. That is the price of a main device and of keeping 15% free: an account that spends to its
last unit meets the 15%, and a lost main device ties up more than a third. A sync of uneven-devices takes 1.2 requests, and took 1.03; one of the burst takes 1.01.

## What was tried

Each run of the real code takes minutes, so options were compared in a throwaway model of the same rules with no signatures, which takes
a second. It was never committed. On the final policy it agreed with the real code to 0.3 of a point. Figures are percent refused at a cushion
of 15 days, on trace 1; each row is against its own neighbour, since the rest of the policy moved as we went.

| Change | Without | With | |
|---|---|---|---|
| A member who nearly always has signal says so, and carries a fifth | 9.6 (town 4.0) | 8.7 (town 1.2) | kept |
| The wallet learns that by itself instead | 9.6 | 10.0 (town 2.6) | A remote member who once pays with signal is then caught with little. Most members pay too seldom to learn from. |
| A new main device may take what is kept free while the old one still has the rest | 8.5 | 8.2 | kept |
| Any device may, up to its whole target | 8.5 | 8.2 | No better than that, and the 15% would mean little. |
| Keeping 15% free at all | 8.5 | 8.7 | It nearly pays for itself, as new and newly named devices live on it. At a cushion of 3 days it costs 3.3 points. |
| A need of three times the most lately spent, as before | 8.4 | 9.2 | One large payment says little about the next, and starves the siblings. |
| Sizing the other devices by the account's typical payment | 8.5 | 8.5 to 9.1 | |
| Guessing a new main device from two, or three, syncs in a row | 8.2 | 8.7; 8.3 | The second device does that often enough by chance. |
| Grants of 21 or 28 days | 8.5 | 8.4; 8.5 | What no longer expires mostly does not fit, and advances come later. |
| Earnings count in full up to 2, 5 or any number of limits | | 8.7; 8.4; 8.4 | Four was chosen. |
| The member names a new favourite at once, not in a week | 8.5 | 8.2 | Not ours to choose. The wallet offers it. |

Then with the real code, where our own workloads pulled the other way:

| | Made-up trade | suddenly-busy | long-outage | uneven-devices |
|---|---|---|---|---|
| The main device has most from the start | | 22% | 25% | 0.02% |
| Devices that start together share evenly, until the main one has settled in (8198494) | 8.4 | 3.6% | 3.4% | 0.2% |
| A need that grows with the square of all payments | | 16% | 3.4% | 1.1% |
| **A need that grows with the payments beyond two between syncs** | 8.2 | 3.8% | 3.4% | 0.5% |

## Where the rest is

In the model, of about 8.4 points: 2.6 are days spent on a second device or a spare, with no signal, while the favourite has the credit;
2.0 follow a change of favourite, until the old one is next opened; 1.9 are income that the device had not yet heard of; 0.8 need the last
fifth of the credit; 0.4 are in town; 0.2 follow a loss. Between the first and the fourth the optimum is flat: giving the second device 2% or
10% comes to the same. We found no lever on the others that leaves the assumptions and the promises alone.

## Wrong guesses

- **That keeping 15% free was the cost to beat.** It is a fifth of a point. The credit left on yesterday's favourite is ten times that.
- **That a search had found 8.0.** It had found a bug in the model, which let a first grant be more than was free.
- **That giving back could wait for the next sync.** A spare's next sync is a month away. It is now sent at once, after the refill, so no wait includes it.
