# Standing orders

**The problem.** Rent had to be remembered and typed each month.

| Who pays | Verdict |
|---|---|
| The ledger, as it takes dues | Not built. It would be a new rule of money, and would find most of the credit out in grants. |
| Whichever device is open first | Two with no signal would both pay. |
| The one device that was given the order | **Chosen.** |

**Which clock.** The device's own would pay with no signal. But a clock that jumps ten days ahead would pay ten days of a daily order, and a payment cannot be taken back.
Nobody is there to scan a receipt, so the payee gains nothing before the payer syncs. Orders therefore go by the last certified time, straight after a sync. The device's own estimate only says that one is due.

**Once.** Each payment is named for its order, payee and day, and the log keeps that name for good. The order's count of paid days only saves looking. So a kill between the two writes, or a table from a backup, pays no day twice.

**Where.** Orders were first kept in the table, and [were lost with it](bugs/1580-standing-orders-go-with-the-table.md). They are now in the record.

**A payment that [comes back](bugs/1581-a-bounced-standing-order-counts-as-paid.md)** leaves its day unpaid. The order then waits for its member, since trying at each sync would pay whichever newcomer got that number. The next payment's name counts the ones that came back.

A first day in the past is refused, since a mistyped year would be paid all at once.

**A wrong guess:** that the last view of the account could say whether a fetch was worth trying. After a sync that reads nothing the view is stale, and an order that the account could afford stayed unpaid. The first try now always fetches.

With 99 orders due, a sync took 0.98 s, and 0.16 s with none due (single runs at daa0133a, on a busy machine).

## When the device is lost

**The problem.** [The rent stopped with the phone](bugs/2423-a-lost-devices-orders-end.md). From version 4 the ledger keeps a memo for each device, and a device lists its orders there. These options were compared by reasoning, and only the chosen ones were built.

| What the list says of payments | Verdict |
|---|---|
| Nothing, and the successor counts them in the statement | It saves one request for each sync that pays. But it needs the whole history, and cannot tell a payment by hand from an order's. |
| How many days are paid and confirmed | **Chosen.** The successor looks in the statement only for payments that the lost device made after the last one that its list counts. |

| How a device takes an order | Verdict |
|---|---|
| It strikes the order out of the lost device's list | If the answer is lost, it cannot tell whether it or a rival did that. If it is lost itself just then, the order is in no list. |
| It puts its own number on the order, lists the order as its own, and then strikes it out | **Chosen.** The ledger lets only one device make each change to a memo. The tests kill the device at each write, and cut its signal at each request. |

A sync compares hashes that its update has already, so with no change of orders it makes no further request. A change costs one. A device reads the lists only when a lost device's has changed, or its member has decided about one.

**A mistake that was caught by reading:** the lists were first read through a function that returns the account whatever fails afterwards. A failed read would have passed for empty lists.

These are single runs of `tallyline sync` against seven local nodes, on a busy machine.

| Orders | With no change | Writing the list | Fetching a lost device's | Taking them all over |
|---|---|---|---|---|
| 1 | 0.07 s | 0.08 s | 0.10 s | 0.20 s |
| 100 | 0.07 s | 0.12 s | 0.11 s | 0.21 s |
