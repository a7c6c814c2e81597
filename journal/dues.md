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

## What we left out

- **A second account for the cooperative.** The reserve's account takes the dues, so money that is not paid out already stands behind the advances.
- **Bouncing payments to a closed account.** A till that has called a receipt good would then not be paid. The payment arrives, and the stewards can pass it on.
- **Making good from the receipt.** A till does not keep a refused receipt, and a barred device could sign any number of them anyway.
- **Waiting for the claim window before making good.** A payee who keeps handing a spend in keeps its window open. Since the cooperative recoups a spend that is confirmed later, it need not wait.

A modified device can mark a payment as a refund to spare its payee the share. Both statements and the export then show it as one.
The alternative was to charge buyers on their refunds.
