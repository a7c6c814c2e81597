# The bookkeeper

## The problem

A shop's bookkeeper needed either a device that can pay, or the recovery key. A till for staff would not do, since it sees no wages. And `statement` gave only the whole history, so a monthly export fetched every year again.

## The key

| Option | Why not |
|---|---|
| A third kind of device | Every rule that picks "the oldest device in use" would need a case for it, in wallets of 1.0.0 too, which we cannot change. |
| A permit that the recovery key signs, with no order | Withdrawing it needs the ledger anyway, and nobody could see that one exists. |
| **One more key on the account** | Chosen. Several bookkeepers must share it. |

The account's row gains one flag. The key's hash is kept in the mark that orders already leave, so an account with no bookkeeper pays nothing.
Any paying device may withdraw the key, since a thief gains nothing by that. A new recovery key withdraws it too, since a thief with the old one may have appointed it.
Its file is not sixteen words, so that nobody takes it for a recovery sheet.

## Dates and the cursor

A payment has two times: the payer's, which nobody checks, and its block's. Going by the first, a payment that synced late would change a month that the bookkeeper had closed, and a node could not seek to it. So dates go by the block, and the CSV has both.

The nodes' own cursor is a posting's number, and the last page has none. The command's cursor is a height and a count of lines, which the client works out, so it also works under version 1 of the rules. There it reads from the start and passes over the earlier lines.
It names its account and epoch and has check digits, since a wrong cursor would otherwise drop lines from the books without a word.

## Figures

Seven nodes and the command shared three cores, on a machine whose load was about 110. The account had 100,000 lines. Each is one run.

| | Time |
|---|---|
| appointing the key | 0.05 s |
| the whole statement, as CSV | 2.1 s |
| the one line after a cursor | 0.05 s |
| a period after all of those lines, or newest first before them | 0.02 s |
