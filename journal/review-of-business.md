# A review of what businesses use

A model that wrote none of it tried batches, bills from afar, standing orders, `serve` and moving in, with the real programs of 02056711 and a committee of its own.
It did not try the wallet, the console, a year-old till, a standing order's second period, an accepted loss or the release's data. Below, 19000070 is a well-formed number that no member has.

## Left open by the review

1. **A list with no old numbers can bring its balances twice.** Import one without `member_no`, sort it otherwise, and import it again with `--namesakes`. The ledger knows such a list only by the hash of its rows in order. Since fixed: [1560](bugs/1560-a-changed-list-brought-its-balances-twice.md).
2. **A link can be paid twice with no warning.** There are two ways, and `hasHeardAll` in `member/link.go` allowed both. Since fixed: [1585](bugs/1585-two-devices-pay-one-link.md).
   - Sync a device, and then add a second to its account. Pay a link from the second, and sync that. The first pays the link too, even eleven minutes later, since it believes that it is alone.
   - Sync both devices. Pay from one and sync it, and then pay from the other within ten minutes. `--fetch` is no help, since it asks the committee nothing if the amount fits.
3. **A lost `sales.db` breaks the events.** Make a bill through `serve`, keep the cursor, kill the service, delete the file, and have the bill paid.
   If `sync` runs next, the payment never has an event, and the old cursor is still taken. If `serve` runs next, payments that it had told of come again as `incoming.confirmed`, under new ids. Since fixed: [1582](bugs/1582-a-lost-table-drops-or-repeats-events.md).
4. **Standing orders go with `sales.db`.** Add one, delete the file, sync, and list them. There are none, and the notice `unreadable` speaks only of receipts and bills. Since fixed: [1580](bugs/1580-standing-orders-go-with-the-table.md).
5. **A batch can read a split amount.** Under the headings `name,account,amount,ref`, a row that ends in an unquoted `1,250.00` pays 1.00, with the ref `250.00`. Empty headings at the end do the same. A row that is wider than the headings is refused. Since fixed: [1562](bugs/1562-a-comma-cut-an-amount-in-two.md).
6. **A standing order that bounces counts as paid.** Add one to 19000070, and sync. It is in `standing_paid` and its day is done, though the same sync gives the notice. Since fixed: [1581](bugs/1581-a-bounced-standing-order-counts-as-paid.md).
7. **A batch gets round the limit on checks of names.** Pay 0.01 to each number and sync, and `standing add` then shows each name. The reviewer read 28 of 28 in 1.1 s. That paying tells a name is by design, but a batch makes it cheap. Since fixed: [1563](bugs/1563-tiny-payments-bought-a-directory.md).
8. **`--preview` passes a ref that paying refuses.** Give a row a ref of 300 letters. Paying then fails, and pays nothing. Since fixed: [1564](bugs/1564-a-preview-passed-what-paying-refused.md).

## Fixed after the review

- **A bounced payment was later answered as paid.** Pay 19000070 with `--id`, and then in the first row of a batch of 151. Sync twice, and repeat both commands. The first exited 0, and the row had lost its `why`.
  A device forgot a refusal when the entry left its log, 100 entries later, but names last for good. A device that has named payments now keeps each refusal in its record, at ten bytes each.
  We did not look it up in the table of sales, which can be lost while the record still answers for the newest names. A refusal that an earlier build has already forgotten stays forgotten.
- **A till took another till's cursor.** Sell five things through one service and eight through a second, and give the second the first's cursor. It passed over four of its eight events.
  A cursor now begins with the device's number, and any other device answers `bad_cursor`.
- **Balances with old numbers came twice.** Run two imports at once, of one list in two orders. Or import a list, and then the same with a title before each name. [Moving in](moving-in.md) has the fix, which is in the ledger.

## Fixed by the reviewer, in 430a9a65

- An import was cut off, and one of its members was renamed. It could then never finish, and left its debts in and its credits unpaid.
- A bill of 90.00 was paid and refunded. A payment of 0.01 then made it `confirmed` again, with an event.
  **One case was left,** found only by reading: if the 0.01 arrives before the table has noted the refund, the bill stays `confirmed`. Since fixed: [1583](bugs/1583-a-bill-stays-confirmed.md).
- A list whose old numbers had lost their leading zeros brought its balances again, with `--namesakes`.
- A batch was paid again if its `--id` gained a space, a carriage return or a zero-width space at the end. So did a change of case, until [1564](bugs/1564-a-preview-passed-what-paying-refused.md).
- A `ref` in Windows-1252 reached the ledger garbled.

The event `standing.unpaid` was also missing from the shop's page, and is there now.

## What held

- Of 277 runs of batches, named payments and standing orders, 220 were killed or had a write fail. None paid twice or lost a payment.
- The service was killed or stopped 78 times in 180 sales and refunds, while a third of its webhooks were refused. Every event came, signed and in order, and the balance was exact.
- With any one node paused, a till heard at most 0.11 s after the payer's sync. With all paused, it still sold and paid.
- After 300,000 members had moved in, the audit's debts equalled its credits.

## The second review

Another model that wrote none of it tried the real programs of add947ad, from the documents.
It typed the commands and called the service itself. For the wallet and the console it ran the browser tests and looked at some screens. It did not time a year-old shop again.

### What did not hold

| Finding | Now |
|---|---|
| After 24 payments of about 2.00 with no signal, the phone knew one payee's name of five, and a new device none. Under release 1.0.0 both knew all five. | Fixed: [1660](bugs/1660-a-member-without-signal-lost-payees-names.md) |
| Of the standing orders `Rent` and `rent`, one was paid, and both counted as paid. | Fixed: [1661](bugs/1661-two-standing-orders-shared-one-payment.md) |
| A served shop's bills had no name for minutes after that was corrected. | Fixed: [1662](bugs/1662-a-shops-bills-lost-its-name.md) |
| The example shop never packed a paid order whose bill was lost. | Fixed: [1663](bugs/1663-the-example-shop-dropped-a-paid-order.md) |
| A search for the old number 7 missed 007, though an import takes them for one. | Fixed |
| A sync reported the bill `invoice-17` as `till-1-eKpzQQl4yOGT`. | Fixed |
| Five of eight honest payrolls were refused for a comma that might cut an amount. They were written to find that. | [One of them passes](batches.md#a-comma-inside-an-amount), and the others are told which column to format. |

The first two came from fixes of the first review's findings.

### What held

- An import of 300,000 was killed after 11,600, and one of those was then paid. Undoing it took 0.2 s, and left that payment. The whole list then took 47 s under a new reference, with seven nodes on three cores of a busy machine. It was refused under no reference, the undone one and a third.
- A batch of 20,000 took 0.1 s, its sync 1.8 s, and that statement 0.5 s.
- An invitation worked once. A bookkeeper's key read no other account, and nothing once it was dismissed. Dates followed the time zone, and a cursor that was cut short or another account's was refused.
- A made-up time zone brought midnight within seconds. A standing order's second day was paid once, even after `sales.db` was deleted. One that lacked credit said so, and was paid when money came.
- A second device was refused a link that the first had just paid, and was told what was left of one that was half paid.
- After `sales.db` was deleted, each of nine payments came again under the id that it had had.
- On a ledger and devices that release 1.0.0 had made, batches, bills, standing orders and the service worked under version 1 of the rules. The rest said that it needed version 2, and then worked.
- After an accepted loss of a link's payment, a batch and a standing order's day, each was confirmed again once. The shop had `pending` and then `confirmed` for each.

### What was left

- An idle service still called a lost payment `confirmed` 20 s after the loss was accepted. By reading, it asks only once a minute unless it has news.
- A sync 0.7 s after midnight did not pay the new day, and one a second later did. So a daily sync at midnight exactly would pay a day late.
- Bills still go with `sales.db`. The same `id` then makes a new, open bill, even if the old one was paid.
- Whoever was refunded a bill cannot pay its link again, though the service still gives that link.
- An accepted loss brought back a bookkeeper's key that had been dismissed in the lost blocks, and nothing told the member.
