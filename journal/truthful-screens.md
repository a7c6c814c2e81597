# Changing what answers say, while a committee is half upgraded

Ordinary use of the released programs showed five screens that misled about money: bugs [1140](bugs/1140-a-lowered-limit-shows-as-another.md), [1141](bugs/1141-a-pay-out-that-paid-nothing-is-carried-out.md),
[1142](bugs/1142-a-leaver-syncs-and-goes-on-spending.md), [1143](bugs/1143-trade-adds-refunds-to-sales.md) and [1144](bugs/1144-a-staff-till-reads-the-wages.md). Most needed the nodes to answer differently.
But f peers must sign the very same bytes, so an upgraded node that adds one field can answer nothing until f others are upgraded too. The options below were weighed by reading, and none was timed.

So each change takes the first of these that will do:

1. **Work it out from what is told already.** What is still out is `limit` less `set_limit`. A cap is pending while the device's live escrow is above it. A field for "has heard of its cap" would have said less, since a device that has heard may not have given back yet.
2. **Ask a new question.** An old node refuses the query `reference` and the report `closed`, and nothing else changes.
3. **Change the answer under version 2 of the rules,** which begins only once every node supports it.

## A used reference

The inbox forgets an order after 30 days, and never hears of a direct one. The cooperative's statement gains a line for each member's dues each month, so searching it is slow.
Sending an expired copy of the order, as the check for namesakes does, takes a block, and tells only of the same amount. The ledger has the name in a map, so a query reads that.

## A leaver's grant

The first idea was to advise `keep` 0. A released device follows advice only if its last request won, so it would have ignored that. It does surrender on `held`, whether or not the grant has expired.
A released wallet then gives the wrong reason, that it was long without signal. A new one reads the reason from `why`.

## Totals by month

Adding them up from the journal reads every spend. Counting only from version 2 on would have let old checkpoints be read, but would have left all earlier months wrong.
So the ledger counts under any rules, and the checkpoint's version went up. That costs each node one replay of its archive when it is upgraded.

## A till for staff

- The screen goes by the rules in force now, and not by those of the height that is asked for. A statement can be read at any old height.
- Dropping lines from a finished page would be wrong: a device takes short news for all that there is, and would never fetch the rest. So the screen reads on until the page is full.
  It does that from outside the index, which the nodes and the tests' ledger then share. It costs at most one more page, to find the cursor, and a walk over the lines that are withheld.
- The account's view is built from a list of what a till needs, so a later field is withheld until somebody lists it.
- `spends` told a device of any spend by its siblings, given only a number. Counting upwards would have read the wages.
- A till noticed a sale with no receipt by watching the balance. A till for staff now asks for the newest line instead. A released wallet cannot, so it shows a balance of 0.00, and notices such a sale only at its next sync.
  Refusing released tills their updates would have hidden that figure, but stopped them settling receipts.

## Tried against the released programs

Four released nodes were replaced one at a time, under version 1. After each, the reports on trade and dormant accounts, the overview, and a staff till's statement and account were as before.
The report `closed` worked from the second new node on. The warning of a used reference came from the third on; until then the order said that the nodes were too old to tell.
Under version 2, a released command-line till for staff read only its sale and settled a receipt, and a released leaver gave its grant back in one sync. No released wallet was tried.
