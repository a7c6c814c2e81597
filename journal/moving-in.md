# Moving in

## The problem

An import opened every account at 0.00. A cooperative that already trades could not come, short of having every debtor pay every creditor by hand.
Its books are up to 750 orders, each of which the ledger takes alone. The importer may be killed between any two, and a lying node that has seen the orders in the inbox can submit them in any order.
The balances must still add up to zero at every block, and no credit may be spent before the debts that back it are in.

## The options

Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| Open all accounts, then move money from debtors to creditors in pairs | A debtor can spend the whole limit before the debt arrives, and each statement shows strangers. |
| Enter all balances at once, and freeze the accounts until the end | The reserve must go beyond its limit meanwhile. Dues, closing and pay-outs would each need a case for a frozen account. |
| Open the debtors first, and pay each creditor from what they brought | We chose this at first, since it needs no state. But numbers run in sequence, so a low number would tell everyone for ever that its member came in debt. A liar could also have a creditors' part refused for good, by submitting it early. |
| **Open in the file's order, enter debts at once, and remember credits until the last part** | The ledger keeps 16 bytes for each unpaid credit. |

The debts wait as the reserve's escrow. The invariant and the draining of a lowered limit already leave escrow alone, so only the funds needed a change.
Paying all the credits in the last part's block would hold up syncs, and would push every earlier height out of the ledger's memory. So a block pays 4,096, and the importer keeps blocks coming.

A part is named by a hash of the whole list, without its keys. Plain imports are named by their keys, so a second folder opens everyone again, and here that would double every balance.
The same name lets another folder finish a move whose folder is lost. A changed file has another hash, so the importer also refuses a line whose old number is an account's.
`--namesakes` does not lift that, since every large file needs the flag: our made-up 300,000 had 12,317 namesakes.

At first only the importer checked that, and only if the name matched too. A review brought balances twice with titles before the names, and with two imports at once of one list in two orders.
So the ledger now refuses an old number that it has. It keeps a set of their hashes, which it builds from the accounts when it opens, so checkpoints are unchanged. Its cost has not been measured.
That rule alone would let two long imports each bring half of the numbers, and neither could ever finish. So while some books are partly in, no other order may begin to bring old numbers.
A list with old numbers now reads all accounts, however short it is.

The search for namesakes had the nodes walk every account for each 2,000 names, and on a second run for each 400. A long file now reads all the names once.

## One list under each reference

Balances came twice in four ways: with titles before the names, with zeros dropped from the numbers, with two imports at once, and with no old numbers at all ([1560](bugs/1560-a-changed-list-brought-its-balances-twice.md)).
Each fix had guessed better from the rows whether a list was new. That design is at d2daf9ed. Only the last of these options was built.

| Option | Why not |
|---|---|
| Hash the rows in any order | One mended name still makes a new list. |
| Demand an old number on every row | Some books have none. Their steward would number the rows, and number them otherwise the second time. |
| Take balances once in a ledger's life | A neighbouring cooperative could never join. |
| **Take one list under each reference, and only the first with none** | A second list that is plainly new also needs `--ref`. |

It is the rule that `levy charge` and `pay --id` follow: the caller says what is the same. A steward who gives a changed copy a new reference still brings it again, unless it has old numbers, but the order then says that it comes on top of earlier books.
Our first draft left the empty reference free if the first list had named one, so forgetting the flag would have doubled the balances. Any first list now uses it up.
The ledger also takes only one list at a time, which removed its list of arrivals.

## Undoing a move

Until the last part is in, the reserve holds every debt and has paid no credit, so it can always give the debts back ([1561](bugs/1561-nothing-undid-an-unfinished-move.md)).

| Option | Why not |
|---|---|
| Open no account until every part is in | An undo would only forget them. But the ledger would hold each row twice, and a part's answer could not give its accounts' numbers. |
| Let a mended list take over the accounts that are open | It must guess again which rows are the same members. |
| Leave the accounts open, at zero | The next import would give each member a second credit limit. |
| **Give back the debts, close the accounts, and free their old numbers** | The closed accounts keep their numbers for good, and any payments or monthly dues from meanwhile. |

The reference stays used, so a part that a liar held back cannot begin the move again. The order names no books, but is superseded if a move begins after it was drafted.
A block closes 4,096 accounts. The command keeps blocks coming, and so does the next import. After an undo in the console, an idle committee closes them only at its heartbeat.

## Figures

Seven nodes and the importer shared three cores, on a machine whose load was 90 to 125. Each is one run.

| | Time |
|---|---|
| 10 members | 0.08 s |
| 300,000: reading the file, and stopping at its namesakes | 3.4 s |
| 300,000, with invitations, until the last credit is paid | 44 s |
| another 300,000 that two stewards sign as a file: drafting, signing, carrying out | 13 s, 6 s, 53 s |
| that import run again, when all of it is done | 53 s |
| 90,000 more through the inbox: proposing, approving, fetching the keys | 23 s, 29 s, 5 s |
| finding one of them by old number | 0.2 s |
| exporting those books, verifying the export, and auditing a node | 4.7 s, 1.7 s, 1.8 s |

At a96ddb8f the ledger checks old numbers. These are single runs on three cores too, at a load of about 80.

| | Time |
|---|---|
| 300,000 with old numbers and invitations | 37 s |
| refusing them sorted otherwise, with no numbers | 2.0 s |
| undoing another move, which was killed at 272,400 accounts | 3.9 s |
| those 300,000 again, beside 572,400 accounts | 44 s |
| 10 more with old numbers, for which it reads all 872,400 accounts | 6.3 s |

We saved one small file in 64 ways that people and spreadsheets do. None was misread. A balance written as `1.25050E+03` is refused, since a spreadsheet that writes that may have rounded it.
