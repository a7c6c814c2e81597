# Version 5 of the rules

Testers of e5629717 found four things that no device could mend by itself. The numbers here are arithmetic from the constants. Only the chosen options were built, and the others were weighed on paper.

## A lowered limit

The ledger renewed a live grant whatever the limit ([bug 4130](bugs/4130-a-grant-above-a-lowered-limit-is-renewed.md)). It cannot shrink a grant, but it can let one run out.

| Option | Outcome |
|---|---|
| Refuse while the account's escrow is above its balance and limit | **Chosen.** Every grant that is won or renewed after the change is backed by the new limit. It is the rule that held grants already had. |
| Refuse only a device that is above its own share | An honest device would keep something while another is away. But a device states its own demand, so five tampered ones would keep five limits. And 20.00 that is renewed beside an absent 850.00 overdraws a limit of 50.00 with a new grant. |
| Renew only the part that fits, and state that as the allowance | A parcel would need no second trip. But a standing's allowance would no longer be the escrow, and what the device had paid since packing could exceed it. Every release reads that as a lost grant. |

The verdict is `cap_reached`, and `why` tells the limit from the cap. A new verdict would have had a truer name. But devices of every earlier release cut their grant and ask again on `cap_reached`, and would have done nothing on a verdict that they do not know.

## Overtaken parcels

A request that ends before the tip is either late or a restored backup's ([bug 3600](bugs/3600-a-later-payment-overtakes-a-parcel.md)). One true device numbers its requests in the order of its log, and a backup breaks that order as soon as its original has asked again.

| Option | Outcome |
|---|---|
| Let any request with a higher number win | It needs no flag, and helps earlier releases. But a backup's ordinary sync could then stop its original. |
| Let any carried request win | A backup's parcel would stop its original however often that had synced. |
| Let a carried request win if the ledger has seen none from later in the log | **Chosen.** It takes a count of four bytes, which fits in the padding of a device's row. |

An overtaken sync's release must count too, or a device that is always overtaken never gets below a lowered limit. The first idea was to lower the escrow to the stated `keep`, which is safe. But that leaves the account over its limit by just what overtook the parcel, so the renewal fails every time. So the request states the sum of its log, and the ledger subtracts exactly.

## Pledges

**When one ends** ([bug 4132](bugs/4132-an-old-request-drops-a-pledge.md)). Passing over carried requests would not do, since a node can hold any sync back. A time in the sync would trust the device's clock. The number of the next request needs no clock. The device must not sign a request between its pledge and its payment, unless it pledges again.

**How many** ([bug 4133](bugs/4133-a-busy-account-can-pledge-no-more.md)). Whatever is archived needs a bound, so the aim was one that trade does not reach.

| Option | Outcome |
|---|---|
| Give the bytes back when a spend meets the pledge | No bound at all for honest use. But a spend of 0.01 takes about 10 bytes and would buy a pledge of about 275, which multiplies a hostile member's rate by 27. |
| A budget for each device | A hostile account would add 625 bytes a second, and pass the 1,585 that the runbook plans for the whole ledger. |
| A budget for the account, and then the device's own half | **Chosen.** It adds 125 bytes a second. A thief who uses it up leaves each other device what it had under version 4. |

A device may still have only 1,024 pledges open at once. It ends them by handing over its log, so that paces it, and holds up no other device.

## Limited keys

After [bug 4135](bugs/4135-a-staff-till-guesses-wages.md) we went through each key that may read less than its account's owner. Salting the update's digest would not have helped, since the till must know the salt. Nor would leaving only the digest out: the guesses that found the wages fit in some 840 `spends` queries.

| Key | May ask | What we found |
|---|---|---|
| A till for staff | `account`, `statement`, `name`, `update`, `spends`, and a wait | `update` and `spends` leaked, and are mended. The account lists only the fields that it needs. A wait goes through the same screen as the statement. Its syncs never win, and so never tell the balance. |
| A lost device | `spends` with hashes | It could test guesses, and is mended. Its standing has no balance, and no advice that depends on one. A wait that it began before it was reported is still woken once, by the account's next line. |
| A bookkeeper | `account`, `statement` | It reads those whole, as it is meant to, and nothing once it is dismissed. |
| The clerk | `inbox`, `old_numbers` | It gets no notes, and learns which old numbers are in use but not whose they are. |
| A removed steward | nothing | The present keys decide, at whatever height it asks. |
| A parcel's questions | as its device | They go through the same two checks. |

Two things are as they were. Under versions 1 and 2, the statement of a till for staff has its account's wages, and the tills of those versions rely on that statement to doubt old receipts.
And a node that has [only recent history](recent-history.md) may refuse a query about an old spend when too few peers can sign, which tells how long that log was. To hide that it would have to refuse every query about spends, and recent history exists to answer those.
