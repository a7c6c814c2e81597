# A village with a carrier

## The problem

[Parcels](parcels.md) were tested a few steps at a time, by their author. That does not show whether a village can live on them for two months, or what happens when lost, late and repeated replies pile up. A model that wrote none of their code made a story and an outside check.

## The story

`lab/story/village_test.go` runs the real devices, client, parcel steps and ledger on virtual time, with no consensus. Fifty members have 55 phones, whose settings are left as they come.

- Seven are stalls, with limits of 300.00, and the busiest has a third of the custom. The other 43 are households, with limits of 150.00.
- A household buys 1.4 times a day, for a median of 4.00, and pays a neighbour once a week. Each week it earns what it meant to spend, from a stall or from town. Stalls send the rest to town.
- The ferry sails twice a week. Everybody packs in the hour before, and has a reply the next morning. Six fares are paid on the quay, after the packing.
- A payment is **affordable** if it is within the account's limit and its true balance, which counts every saved payment. A seed gives the same 4,400 wishes to pay in every season. A refused one is not tried again, except on the household's other phone.

The trade is our guess, and was not tuned to the results.

Under faults, a tenth of the parcels are lost and a tenth come 3 to 20 days late. A tenth of the replies are lost, and a tenth are up to 20 days late. One in seven of each is repeated, and a quarter of the deliveries are cut off and begun again. Phones crash, two nodes lie, two members double-spend, and the whole committee is replaced three times.

After each payment, reply and delivery, the story checks grants against the ledger's escrow, limits, expiry, and that nothing has gone backwards. After three last trips, every payment must be in both statements once, every receipt told of once, and every balance that anybody heard true. Only the cheats may be barred.

## The figures

This is the share of affordable payments that were refused, in per cent:

    go test ./lab/story -v -run TestLong_ACarrier -args -villages 5

| Season | Seed 1 | 2 | 3 | 4 | 5 | All | Parcels overtaken |
|---|---|---|---|---|---|---|---|
| No carrier | 80.1 | 80.2 | 79.8 | 80.7 | 81.1 | 80.4 | |
| Signal twice a week, and no parcels | 0.6 | 0.9 | 2.5 | 0.9 | 0.5 | 1.1 | |
| A carrier | 1.0 | 1.8 | 3.4 | 1.3 | 1.0 | 1.7 | 0 of 4,950 |
| A carrier, and all credit carried | 0.6 | 1.0 | 1.9 | 0.8 | 0.5 | 0.9 | 0 of 4,950 |
| A carrier, and 1.5 visits to town a day | 0.9 | 1.7 | 3.3 | 1.2 | 0.9 | 1.6 | 8 of 4,950 |
| A carrier who syncs before delivering | 2.6 | 5.9 | 7.1 | 4.7 | 5.1 | 5.1 | 474 of 4,950 |
| A carrier, visits and faults | 5.0 | 5.3 | 6.4 | 4.5 | 3.8 | 5.0 | 58 of 4,367 |

With no carrier, 96% of the refusals are of expired grants. With one and no faults, none is. A parcel averaged 1.7 KB and a reply 2.1 KB. The largest parcel had 19 KB, or 41 KB under faults.

So a carrier costs 0.6 points more than signal at the same hours would. The likely cause is that the refill comes a day later.

We did not change what a device asks for. Setting each lone phone to carry everything gains 0.8 points, which is the price of the 15% that is kept free. That part lets a replacement phone pay at once, and `pack --want` gives it up.

### Bug 3600

A parcel counts as [overtaken](bugs/3600-a-later-payment-overtakes-a-parcel.md) if, when it first arrives, the ledger has a later payment of its device and no later request.

We had expected visits to town to cause most of that. They overtook one parcel in 600. Under faults it was 18 of the 3,934 that were on time, and 40 of the 433 that were late.

What matters is the carrier's own phone. If it hands in the fares first, a tenth of the parcels win no refill, and refusals triple. So a carrier must deliver before it syncs.

## The outside check

`checks/commands/parcels.py` uses only the commands, against seven node processes, and [its README](../checks/commands/README.md) describes it. Its twelve rules cover [promises P1 to P12](../checks/PROMISES.md#parcels). Each must catch its forgeries of the real record, and of a made-up one in `selftest.py`.

| Run | Payments | Replies made | Faults | Lies | Outcome |
|---|---|---|---|---|---|
| Seed 1, before the fixes | 851 | 391 | 13 | 776 | Three grants' ends moved back, as in bug 3730. |
| Seed 1, after them | 816 | 342 | 13 | 755 | The check failed itself, since no liar had given an old reply. The other eleven rules held. |
| Seed 1, with liars that give more old replies | 600 | 304 | 13 | 640 | All held. |
| Seed 2, likewise | 940 | 369 | 13 | 732 | All held. |

The slowest delivery took 24 s, on five cores that two committees and the story shared.

## What they found

Both bugs needed a parcel that arrives after other replies have been opened.

- [Bug 3730](bugs/3730-an-old-parcel-ended-a-live-grant.md): an old parcel's reply could end a live grant. It showed on two of the first three seeds.
- [Bug 3731](bugs/3731-a-late-reply-settled-no-receipt.md): a reply that was weeks late could settle none of its receipts. It showed on one seed of 20, and on that seed only in some runs, because a parcel's random id ordered the calls. Unchanged, that seed passed 10 runs of 10 after the fix. The story's labels were then given one length, so that a seed repeats.

The story's last check was wrong twice. It demanded that a device can pay all its escrow, though the ledger hears only with the next parcel of credit that a reply has advised it to give back. And it measured a grant's life from the story's end, and not from the packing.

## Not covered

All clocks are right, and no limit, cap or pause changes. The story's liars use the real steps or skip them, and the outside liars do not open parcels. No run has strangers' floods, a parcel that is full, or a wallet in a browser.
