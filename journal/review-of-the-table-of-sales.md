# A review of the table of sales

A model that wrote none of the change tried to break it with the real command line, and read the changed tests and checkers.
It read 8db78cf1 against ded9d1a5, the release, and ran programs that were built at about that commit. It compiled nothing, ran no Go test, and did not try the browser, an accepted loss, a full disk or a till with a shelf.
The committee was four nodes of the release. This page says what was found, and not what has been fixed since.

## Found by running

1. **The migration can make a receipt good twice.** A till of the release asks for 50.00, hears of 49.99 by syncing, is shown 0.01, and calls the bill paid. Its folder `history` is deleted, as that release allows.
   Shown the 49.99, the release says `wrong_till`, and the new program calls it good. The release kept the counted parts in its record, and the migration applies them only to lines that the history has.
2. **One `--id` can pay twice.** After twelve named payments and a sync, `sales.db` is emptied, deleted or put back. The first name then pays again, with exit status 0 and the notice `unreadable`. After a sync the second pays again with no notice.
   A name that is missing from the table is taken for unused. A request gets `history_lacks` in the same state.
3. **One flipped bit can cost every unsettled receipt.** Each of 200 tills held twelve, and had one bit of `sales.db` flipped, half of them near the start of a page.
   Nine lost all twelve, two lost ten, eighteen lost one, and six could no longer hand one or two in. Five listed fourteen receipts as paid over two syncs; in the one that was looked at, two came twice with no `why`.
   All of those gave the notice `unreadable`. The cause of the double report was not found.
4. A successor that took a typed payment under the release gets `not_its_refund` for it once migrated, since the new wait of 14 days applies backwards.
5. `sync` fails if `sales.db` is a directory.

## What held

- One story was made twice with the release, and continued once with each program. It had unsynced payments; unsettled, doubted, refused and refunded receipts; bills paid in parts, from afar and twice; and `pay`, `refund` and `receive` that could not print.
  About 5,800 values of JSON were compared. Times, keys, names, messages and numbers of accounts were compared only by their presence. The one difference was the new key `bills_paid`.
- 25 tills were killed 94 times as they migrated. Nothing was lost, taken, refunded or paid twice. The script first flagged them all, wrongly: it expected `repeated` to be true, where it is a time.
- Ten commands at once on an old folder gave one refund, one good receipt and one payment, in each of eight runs.
- With the log trimmed, no refund or request was paid again after a deleted `history`, an older table, another device's table or `device move`.

## The tests, only read

The lab's tests, `lab/check`, `lab/market`, `lab/story`, the query tests, and the tests of bugs 203 and 241 are as strict as before. Every patch in `lab/planted` applies.
The crowd's new figure of 4,300 bytes agrees with [the journal](an-honest-lab.md), and was not measured again.

These demands changed:

- The test of a damaged table makes its request after the damage. A receipt from before it used to be good, and is now doubted. Its case of a path that cannot be opened is gone.
- The two tests of a device beside another's history have no replacement that the reviewer found. The behaviour held by hand.
- `TestASyncDuringAPaymentNeitherStopsItNorHidesAnEarlierOne` no longer forces the sync into the payment.
- In `client/rush_test.go`, a device that is back for a receipt must now read, where it had to refrain. So must one on a slow link with no crowd.
- The test of bug 884 allows two pages of any kind, where it allowed no old page.

The first and the third have since got their demands back.

The outside checks are stricter than before, but some refusals still need no cause in the record:

- A handover's `node_not_ready`, `node_catching_up` and `not_cleared` are excused by their code. Only the deadline bounds them.
- A refusal to submit an order to recover is noted, and not judged. `losses.py` takes any error, a timeout too, as the refusal of a repeated one.
- `over_budget` adds up all that a device ever signed, with no refill.

A seed now gives another order of faults. Promise N8 was narrowed to the archives that a recovery does not leave out, and still promises every block of those, while the changelog says that unproven blocks may be given up.
