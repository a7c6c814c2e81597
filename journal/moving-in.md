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

We saved one small file in 64 ways that people and spreadsheets do. None was misread. A balance written as `1.25050E+03` is refused, since a spreadsheet that writes that may have rounded it.

## What is left

A move that nobody finishes keeps its debts in and its credits unpaid, and no order undoes it. It takes the same file to finish, and until then no other import can bring old numbers.
The ledger sees one part at a time. If a number in a later part is taken between the importer's last check and its first part, the move can never be finished. An order that undoes a move would mend both.
Two files with no old numbers, which differ in any row, are two moves to the ledger. Only the warning about namesakes stops the second.
