# A review of what businesses use

A model that wrote none of it tried batches, bills from afar, standing orders, `serve` and moving in, with the real programs of 02056711 and a committee of its own.
It did not try the wallet, the console, a year-old till, a standing order's second period, an accepted loss or the release's data. Below, 19000070 is a well-formed number that no member has.

## Open

1. **A list with no old numbers can bring its balances twice.** Import one without `member_no`, sort it otherwise, and import it again with `--namesakes`. The ledger knows such a list only by the hash of its rows in order.
2. **A link can be paid twice with no warning.** There are two ways, and `hasHeardAll` in `member/link.go` allows both.
   - Sync a device, and then add a second to its account. Pay a link from the second, and sync that. The first pays the link too, even eleven minutes later, since it believes that it is alone.
   - Sync both devices. Pay from one and sync it, and then pay from the other within ten minutes. `--fetch` is no help, since it asks the committee nothing if the amount fits.
3. **A lost `sales.db` breaks the events.** Make a bill through `serve`, keep the cursor, kill the service, delete the file, and have the bill paid.
   If `sync` runs next, the payment never has an event, and the old cursor is still taken. If `serve` runs next, payments that it had told of come again as `incoming.confirmed`, under new ids.
4. **Standing orders go with `sales.db`.** Add one, delete the file, sync, and list them. There are none, and the notice `unreadable` speaks only of receipts and bills.
5. **A batch can read a split amount.** Under the headings `name,account,amount,ref`, a row that ends in an unquoted `1,250.00` pays 1.00, with the ref `250.00`. Empty headings at the end do the same. A row that is wider than the headings is refused.
6. **A standing order that bounces counts as paid.** Add one to 19000070, and sync. It is in `standing_paid` and its day is done, though the same sync gives the notice.
7. **A batch gets round the limit on checks of names.** Pay 0.01 to each number and sync, and `standing add` then shows each name. The reviewer read 28 of 28 in 1.1 s. That paying tells a name is by design, but a batch makes it cheap.
8. **`--preview` passes a ref that paying refuses.** Give a row a ref of 300 letters. Paying then fails, and pays nothing.

The user's documents now say each of these. That fixes none of them.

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
  **One case is open,** found only by reading: if the 0.01 arrives before the table has noted the refund, the bill stays `confirmed`.
- A list whose old numbers had lost their leading zeros brought its balances again, with `--namesakes`.
- A batch was paid again if its `--id` gained a space, a carriage return or a zero-width space at the end. A change of case still makes a new name.
- A `ref` in Windows-1252 reached the ledger garbled.

The event `standing.unpaid` was also missing from the shop's page, and is there now.

## What held

- Of 277 runs of batches, named payments and standing orders, 220 were killed or had a write fail. None paid twice or lost a payment.
- The service was killed or stopped 78 times in 180 sales and refunds, while a third of its webhooks were refused. Every event came, signed and in order, and the balance was exact.
- With any one node paused, a till heard at most 0.11 s after the payer's sync. With all paused, it still sold and paid.
- After 300,000 members had moved in, the audit's debts equalled its credits.
