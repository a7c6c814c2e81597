# The review of the old ledger

A model that wrote none of it reviewed [snapshots](snapshots.md), restoring, [periods](periods.md) and [walks](walks.md) at 7d5c6c41, in half an hour on three cores. It repeated none of their timings.

Most runs used the real programs, built with smaller sizes: a checkpoint after 60 units of work, small pieces and generations, a ledger that is always packed while it indexes, a date that can be set,
and history that waits for a cue. Their ledgers had some hundreds of blocks, and up to 6,000 accounts. The scripts were not kept.

## What did not hold

All six are fixed. None lost money or data.

| Bug | What was wrong | Shown by |
|---|---|---|
| [1720](bugs/1720-a-period-audit-took-damage-for-the-end.md) | With one bit flipped in a backup, the audit of a period said `ok`, and counted 18 of its 130 spends. | the real programs |
| [1721](bugs/1721-an-undone-move-hid-another-from-the-audit.md) | After an undone move, it gave debts below zero, and hid the next move's balances. | the real programs |
| [1725](bugs/1725-damaged-archives-counted-as-whole.md) | `status` said that four archives of four were whole, when one was. | the real programs |
| [1723](bugs/1723-an-opening-of-a-later-block.md) | The keys of f+1 nodes could have an audit skip its period. | a test |
| [1722](bugs/1722-a-snapshot-in-the-gap.md) | Two liars could make a node exit, if it had been killed just before it adopted a snapshot. | a test with mock peers |
| [1724](bugs/1724-six-whole-archives-were-called-too-few.md) | A change of rules was refused for a false reason. | the real programs |

Our first fix of 1722 asked for offers from the gap's end. The author of snapshots saw that peers would then think none worth its while, so the node asks as before and rejects what lies too low.

## What held

| Tried | Result |
|---|---|
| Three of seven nodes lacked history, and two whole ones were off. | Syncs and balances worked. Statements and exports were `unavailable`, and left no file. A till's receipt waited, and was paid once a third index was there. |
| A node with a gap was backed up, to a new folder and over an old backup. | Both were refused, naming the gap. The old backup still passed its audit. |
| Snapshots were taken under version 1 of the rules, across their change, across a handover, during an unfinished move, and after an undone one. One node was killed while it had its gap. | Every node voted, and passed the whole audit. That compares its checkpoints, and the index that its packed ledger made, with an ordinary replay. |
| An emptied node was killed at about 90 rising delays. Its disk then filled 51 times, each time 8% larger. | It came back, and passed its audit. The disk filled at the pieces, the archive, the engine, checkpoints and the index. |
| A change of committee would have left three, four or five whole archives of seven. | Only the last was carried out. |
| A restore was killed some 50 times, a little later each time, in each of six runs. | Each ended with a copy that passed its audit. The two that were started began from the checkpoint. |
| Eleven periods of a ledger with trade on four days in three months were exported and audited. Some were empty, open-ended or before the founding. | Every count of spends was right, and hledger and `verify` accepted each export. Dates before 1970, and a start in the future, were refused. |
| An export's opening balances were exchanged, dropped, or replaced with another day's signed ones. | `verify` refused each. |
| Seven nodes and a backup of ded9d1a5 were upgraded. | The backup was audited, restored three handovers later, and added to. |
| The unchanged build ran `bench/oldnode -whole`, with four nodes, 20,000 accounts and 611,000 blocks. | The node took a snapshot, became whole, and was restored. |
| A device lived through 40 handovers and 55 lost devices. | A payment and a sync took 43.5 ms of CPU before, and 43.6 after. |

The first runs of the moves, kills and full disk took no snapshot, since it was larger than their blocks. They were run again with a build that always offers one.

**Two liars against the relay.** On virtual time, the two peers that were asked first sent full spans under a later certificate, an earlier one, or rubbish. Only true blocks came, in order, and no honest peer was blamed.
Five spans took 17.9, 17.9 and 18.2 s, against 12.1 s with no liar. **The last missed the test's limit of 18.1 s,** which we had worked out from the line's full rate, though a cold sender does not reach that.
With the relay switched off all three missed it, so the relay is not the cause. We did not loosen the limit, and did not keep the test.

## What is left

These were seen:

- Over those 40 handovers, the device's folder grew from 73 to 213 KB. A receipt that answers no request grew from 755 to 12,181 characters, since it carries up to eight handovers.
- A change of rules waits until every node has its history, which can take a day in year five. The runbook's section on upgrading does not say so.

These were only read:

- A node with damage that it cannot mend still offers snapshots, and counts as whole in a change of committee. Damage that nobody has read yet counts nowhere.
- An emptied node and a mirror have no old openings, so the audit of a period from their copies starts at block 1. The runbook says so.
- An opening, or the checkpoint in a backup with no key, is believed on f+1 keys of any committee since its block, even a retired one.
- An update still lists every old till's number, and a wallet still decodes every handover.
- We found no way for a liar to misuse the early fetch or `handoverBeforeLoss`, and no walk of all accounts that holds the ledger's lock throughout.

We did not try the wallet, mirrors, accepted losses or 3 million members. We did not take the authors' changes out to see their tests fail, or search the history for changed limits.
