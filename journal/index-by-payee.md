# The index by payee

## The problem

Spends arrive by payer, and are asked about by payee. [The first index](history-index.md) kept each run whole, so a payee's 500 receipts lay in 500 runs.
A 1 GiB cache of decoded runs hid that, as long as the lab's payments had no notes. Real ones need about 4 GB for the burst, and each miss
fetched and decoded 500 entries to find one. With notes, the whole of `reconnect.json` settled 13.5% of its receipts in time.

## The choice

Keep each entry under its payee, sorted a generation at a time. An update then reads one piece for each generation, about 25 in the whole burst, and not one for each receipt.
