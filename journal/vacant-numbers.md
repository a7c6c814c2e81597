# Vacant numbers

## The problem

An accepted loss gave a lost member's number to the next newcomer. Printed codes, lists of payees and wallets with no signal still meant the old member, so the newcomer got the money ([903](bugs/903-an-old-name-until-the-wallet-hears-of-a-loss.md)).
That page has three tries that failed. Numbers must be skipped, and that needs a bound on how many the lost blocks gave out.

## The bound

Only the chosen way was built.

| Way | |
|---|---|
| The stewards say how many to skip | They may not know. A lost import is just what they would forget. |
| Limit how fast numbers are given out, and skip by the time lost | An import opens 300,000 accounts in minutes, so the rate bounds nothing. |
| A small ceiling in the bylaws, which the stewards raise | A member could not replace a lost phone until they had. That puts a hazard on the everyday path, for a disaster beyond the model, and needs a command and an alert. |
| **A large ceiling that every handover raises by itself** | Chosen. A recovery never goes back past a handover, so the ceiling survives any loss that can be accepted. It follows from the ledger's state, so handovers keep their format. |

An epoch has room for 1,000,000 accounts and 4,000,000 devices, which is over three times the whole membership. The first has four times that, so that a ledger of 3,000,000 accounts can still be founded in one go.

## Making the gap free

Skipping 16,000,000 devices would take 4 GB of rows. So a table's skipped pages all point to one page of zeros, which is copied when a row is changed, as pages already were for snapshots.
Loops pass over such pages, and a checkpoint writes runs of rows. Nothing that nodes must agree on depends on which pages exist, only on their values.

A payment to a vacant number then needs no new rule: the number is below the count of accounts, so the payment does not bounce, and its balance holds it. Devices of release 1.0.0 read that rightly.
A member could try to fill memory by paying a cent to each page of the gap. That makes only pages of balances, 32 MB at most for the first gap.

## Getting a number back

The stewards reopen an account on their own judgement, as they replace a recovery key. We had planned to ask for a certified standing, but a wallet shows one only in a receipt, which a member who only sells has never made.

A device's number is different, since its member orders it alone. So nodes verify the device's old standing, or any member could take a lost device's number and strand its payments. The recovery key must sign too, since the lost blocks may have reported the device stolen.

## What stays open

[The model](../model/numbers.pml) shows that no number is given twice, except in the first two of these cases. Accounts keep their origins, and orders their rolls, for all three.

- Nodes that run from snapshots give numbers out again until somebody notices.
- If a recovery is itself lost, the next one skips to the same place.
- Under version 1 of the rules nothing is skipped, since its blocks must replay as they did.

Before version 5 of the rules, an export takes one more query for each vacant number that has been paid ([4332](bugs/4332-a-page-for-each-vacant-number.md)).

## Memory

Seed 3 of the simulation passed its bound on memory at 428ad6bc. A heap profile showed that each generation of the index kept room for every account's number, vacant ones too. 066b2d37 mended that, and left the bound and the seed alone.
