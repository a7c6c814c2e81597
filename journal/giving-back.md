# When a device may give anything back

The rules for late spends and for backups that know what they are have since been [replaced](fewer-cases.md#copies).

## The problem

A sync used to start by writing to the log: a surrender if the grant had expired, or else the give-back that the last
answer had advised. Both were durable before anything was sent. A review from outside showed three results.

- A sync that reached nobody took a grant from 80.00 to 54.69. The member had asked for 80.00, and that was forgotten too.
- With a clock that had jumped ahead, such a sync surrendered a live grant.
- A restored backup whose grant had expired surrendered as entry 1. Its original had paid a stall with entry 1, so the
  stall's receipt was void and the device barred.

We knew of the first, and had written it down as a cost. It breaks a promise. Now a request adds nothing to the log, and a
device gives anything back of its own accord only straight after the certified answer that calls for it.

## Advice to give back

Affordable spends refused, and in brackets the requests that a sync took (`go run ./bench/sizing -seed 11`, one run each):

| Workload (scale) | Before the next send (old) | Only when a sibling is short | Write and send at once | **Write at once; send if a sibling is short** |
|---|---|---|---|---|
| uneven-devices (0.2) | 0.21% (1.036) | 2.86% (1.148) | 0.00% (1.331) | 0.22% (1.029) |
| suddenly-busy (0.25) | 2.35% (1.113) | 7.06% (1.130) | 2.24% (1.321) | 2.69% (1.111) |
| lives-on-income (0.5) | 1.23% (1.003) | 1.23% (1.003) | 1.25% (1.009) | 1.24% (1.003) |
| few-units (1) | 17.12% (1.050) | 17.16% (1.055) | 17.05% (1.096) | 17.40% (1.050) |
| long-outage (0.5) | 1.55% (1.040) | 1.55% (1.040) | 1.55% (1.042) | 1.55% (1.040) |

The old rule is commit `b47dd1c`. The others differ only in the condition at the end of `sync` in `bench/sizing`.

Giving back only when a sibling is short looks the rarest, and takes *more* second requests, because siblings then do run
short. The chosen rule tells the ledger when the old one did, with the next sync. The device goes without the spare
meanwhile, which costs at most a third of a point. A second request, if there is one, comes after the refill.

[The present sizing](grant-sizing.md) sends every give-back at once after all, since a spare device may not sync again for a month.

## An expired grant

Asking first and surrendering afterwards would put a second exchange in front of the refill of every device that comes back
late. But the surrender proved nothing that the request does not: a segment that ends at the tip accounts for the whole
hold. So the ledger now renews a hold as it would a live grant. It still demands a surrender, with `held`, if the account
has an advance out or a lowered cap or limit is waiting, since a renewed grant would keep credit that is owed.

A live grant is only advised to shrink. At first a device with a `want` was not, so one that synced weekly kept 400.00 under a limit of 10.00 for a year.
Now it is asked for what the limit lacks. Answering `held` to a live grant would bind a changed client too, but an honest device would then have nothing between its surrender and its next answer.

## Restored backups

A browser's or a whole disk's backup whose original did nothing afterwards but pay offline is, bit for bit, a device that has been idle.
While give-backs and surrenders were entries, one from such a backup took the number of its original's payment: the stall's receipt was
void, and the device barred. That happened in one random story in a hundred. We first had a device write nothing by itself once it could
tell that it was a backup. A review showed that the wallet never can, that a folder cannot if only its log is put back, that retiring a
known backup still forked, and that an original taken for a backup could never replace a held grant.

| Option | Verdict |
|---|---|
| Have the wallet tell that it was restored | A page can read nothing that a copy of the whole profile lacks, and nothing at all tells after a disk image. |
| Give nothing back between a restart and the next payment | Idle devices are the ones that should give back. With no give-backs, an even split [refused 61%](first-grant-sizing.md) of affordable spends. |
| Keep what is given back unusable for a claim window | The same, for weeks. |
| Let a spend displace a confirmed give-back | It reverses a confirmation, and gives one number two meanings in the history. |
| Pay such receipts from the reserve | Any member could then spend a grant twice. |
| **Make it a field of the request, and honour the spend from free credit** | Chosen. |

A *release* says "of the grants won up to request 7, I keep 20.00 after this segment". It is a fact, so it can be repeated, and one about an
older grant is void. Entries lost their kinds, and each is now a spend. The ledger remembers the grants that a device has released,
and covers a spend beyond the escrow from those, as far as the account has credit free. So the limit holds without exception.

### One rule

The key that signs such a spend may be a thief's. We first met that case by case: one window for a lost device, another for a cap set before the
release, and none for a cap set after. A second review found five ways to lose money or freeze credit between them. The cause was that each case asked *when the order came*,
which the payer chooses. The rule now asks when the *receipt* comes, which the payee chooses:

> Giving a grant back frees the credit, and cancels no payment. A spend within the grant is a debt of the account, which nothing that the member
> orders can undo, if it comes within the claim window. A later one needs what a refill would need. A report of loss stops the clock.

| Option | Verdict |
|---|---|
| A new cap stops released credit at once (the old rule) | A member pays, releases from a copy, caps the device at 0, and has spent twice with nobody barred. |
| A cap lets such spends through a day's worth at a time | The same, with a cap of 0. |
| Released credit stays spendable for ever | A cap set last year would not bound today's thief. |
| A backup that knows what it is keeps a lost device's grant | Most cannot know, and an original taken for a backup then strands its grant. |
| A lost device's time runs out like any other's | A backup's routine sync then loses a payment that a hold would have kept. A thief does not wait anyway. |
| One sum and one date for all that was released | Releasing one unit reopens everything. |
| **Each grant has its own time, and what came in time is a debt** | Chosen. |

The ledger keeps *levels*, not differences: "spends after the tip may add up to 1000 until March". A spend lowers them all and a refill touches none, so
they never add up to more than one grant, and a standing cap's bound holds as before. Two dated levels are enough, as the older is never
extended; a grant merged into the newer stays open at most twice as long. The row grew by 40 bytes. No spend within a level bars its device.

A test draws 4,500 steps of releases, refills, caps, pauses, losses, limits, advances and waits, beside a list of every grant, and after each tries the
most that must be paid and one more than may be. It found one more fault at once: such a spend could use credit that a lowered limit had already taken.

### Spends that wait are part of the log

A third review found that the ledger kept only the *sum* of the spends that wait. Five stalls could each hold an entry 1, and nobody was barred.
A thief could show one spend, and be paid another a year later. We had thought of a debt as an amount, and it is a run of entries.

| Option (only the last was built) | Verdict |
|---|---|
| Remember the last entry's number and head | A receipt for an earlier entry cannot be checked against it. Either a fork is paid, or an honest payee waits on the last payee's signal. |
| The same, and have nodes compare with the archive and replay the longer command | A payee's money then turns on which nodes it asks. |
| Remember the head after every entry | One sync could add a segment's worth to every node's memory. |
| **Remember the heads as far as a receipt reaches: 501** | Chosen. It takes 20 bytes for a waiting spend, so at most 10 KB a device, and 16 in each row. |

So the branch that is shown first is the one that is paid, as at the tip, and a bar no longer frees the credit kept for it. A backup that lacks
a waiting spend wins no refill, since all that it paid would be a fork. The price: a waiting spend that is never paid ends its device's log.

### What no design can prevent

- **A backup that pays** before the committee has heard of its original's payment signs a second entry with that number. One of the two
  payees is not paid, and the device is barred.
- **The credit may be gone.** The ledger cannot tell the backup from an idle device, so it lets a sibling have the credit, or a lowered limit
  take hold, or an advance be repaid. If the receipt then does not fit, paying it would break the limit. It stays pending, nobody is barred,
  and the account's devices are refilled only beyond what it needs. The payee gets it once the account has the credit, which may be never.

### What it costs

- A tampered device can now give credit back and then show its old grant, and that is no longer a fork. It is a debt, collected as above.
- A thief who has a device's key can spend one grant that it released lately, whatever cap comes after. With no cap, pause or report of loss, that is its largest ever.
  The key of a lost or retired device is good for its last such grant for ever, as it would be for a hold.
- An honest receipt that is later than the claim window waits for the cap to be raised, or the pause or suspension lifted. If the device is barred, or was reported lost only after the window, it waits for the stewards.
- The history no longer shows give-backs, though the archive has them. The lab's checker counts one from the first block that could have held it.

A backup is still found out where it can be:

| The backup | How | Then |
|---|---|---|
| lacks an entry that the ledger has | its segment ends below the tip, and wins nothing | it stops |
| missed two requests or more | the ledger has seen a higher number than it has used | it takes no advice to give back until it pays |
| is a folder that was copied or restored file by file | its lock file's inode has another change time | the same |
