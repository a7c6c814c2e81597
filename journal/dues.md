# Dues, leavers and losses

The cooperative needs an income, and a way to end an account. Neither may slow a spend, stall a block when 300,000 accounts fall due
together, or touch a grant. [The rules](../docs/money.md#dues) say what was built.

## When dues are collected

| Option | Why not |
|---|---|
| All accounts, in the month's first block | That block would take about 75 ms and post 300,000 lines. It would also push out every row that reads at recent heights rely on. |
| Only at an account's sync | A member who never syncs never pays, and one who only receives may not sync for months. |
| **At a sync, and by a round of 256 accounts a block** | Chosen. The round needs 1,172 blocks: minutes on an ordinary day, and ten hours of heartbeats on an idle ledger. |

What is owed never depends on the round. It is worked out from running totals whenever it is read.

The first month is charged on the next first of a month, so that a mistyped amount can be corrected before it reaches anybody. `--now` is for those who want it at once.

## How sales are counted

We first kept the share beside each balance, and added amount × rate to it for each spend. We guessed that this was free, since the two
share a cache line. It was not: the table of balances doubled, and so did each row that is saved for reads at past heights.

Now a spend does what it did before. Every *other* change of a balance is also added to a second figure in the account's row, so the difference
between the two is its sales. Only a change of rate costs anything: until the round has passed, each sale first looks at its payee's rate.

## What it costs

Seven alternating runs of the ledger's benchmarks, with 300,000 accounts, on a 32-core machine at a load of 70 to 90 from other work:

| | Median | Range |
|---|---|---|
| No dues, ns a spend | 75 | 59 to 94 |
| Every sync pays dues, during a round | 74 | 59 to 97 |
| The same, just after the share has changed | 302 | 239 to 381 |
| A whole round, ms | 141 | 129 to 194 |
| Its longest block, ms | 18 | 11 to 64 |

Seven earlier runs, at a load of up to 190, had medians of 77, 74 and 244 ns. Their worst runs took 93, 134 and 434.
So steady dues cost less than these runs can show. A new share makes this stage four times slower, until the round has passed: at that rate, 100 million spends would take 30 s of one core instead of 8.

## Arrears

Credit that a device gives back is free, so dues would take it. We first advised no device in arrears to give anything back, and so 0.01 of dues kept a lowered limit from ever
shrinking a grant. Now a device gives back what the limit or a repayment lacks, and no more.

A second device with no grant still gets none while dues are owed, unless the member moves credit. We left that: moving it unasked would pay the dues out of a grant.

## What a leaver owes

We first let the stewards write off the advance plus the balance below zero. But an advance that was never spent is still in the balance, so that was a gift.
The bound is now the advance less the balance, and a closed account repays what it can. If income lowers its limit first, a part of the advance can stay on the books,
against a balance that cannot be paid out, until the hold ends or the stewards [let the limit back it](../docs/money.md#leavers-and-losses).

## Two sales under one number

| Option | Outcome |
|---|---|
| Tell a fork's sides apart by their amounts | We tried it. It failed for two equal fares, and a steward could claim 19.99 for a paid sale of 20.00. Recouping by amount too would pay twice whenever the stewards mistyped one. |
| Make good only numbers that the log has not reached | It needs no look-up. But most cheated payees hold a number that the log has passed, and nothing would stop their being paid twice. |
| A number pays a payee once | Chosen. The ledger and the lab's checker already held to it. The second sale takes a pay-out, which no order mistakes for a checked claim. |

## What we left out

- **A second account for the cooperative.** The reserve's account takes the dues, so money that is not paid out already stands behind the advances.
- **Bouncing payments to a closed account.** A till that has called a receipt good would then not be paid. The payment arrives, and the stewards can pass it on.
- **Making good from the receipt.** A till does not keep a refused receipt, and a barred device could sign any number of them anyway.
- **Waiting for the claim window before making good.** A payee who keeps handing a spend in keeps its window open. Since the cooperative recoups a spend that is confirmed later, it need not wait.

A modified device can mark a payment as a refund to spare its payee the share. Both statements and the export then show it as one.
The alternative was to charge buyers on their refunds.

## Planted bugs

| Run of `lab/planted/run.sh` | Caught | Not caught |
|---|---|---|
| First | 39 of 41 | One no longer compiled. Paying out of the reserve's limit was missed: in a repeat, none of the market's five pay-outs was beyond the funds. |
| Second, with those mended | 41 of 42 | Making good twice, which the first run had caught. It was left to chance whether a claim came up twice. |
| The market's 16, once it tried both every time | 16 of 16 | |

With no bug planted, the workload passed each time, and so did six seeds of the market.
