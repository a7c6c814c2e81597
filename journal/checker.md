# Checking the promises from outside

## The problem

A check that shares code with the ledger shares its mistakes. So the checker was written from the
promises and the public formats alone, by a model that had not read the ledger, the node, the store,
the device or the client. It also has to hold the limit *at every instant*, for 900,000 devices on up
to 1,000 machines whose clocks disagree, from a record small enough to carry home.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Record every spend and merge by wall clock | 100 million spends are some 700 MB, and the order of two machines' events is only as good as their clocks. |
| Compare only the final balances | Blind to an overdraft that later income covers, and to grants that overlap but are not spent. |
| Put an account's devices on one machine, and order by its clock | A give-back is confirmed, and granted to a sibling, before its own reply arrives; a slow reply would look like an overdraft. |
| Read the archive's commands, and work out what they did | That is a second ledger, and it would check the archive, not what nodes tell people. |
| **Weave what devices were shown into each node's history, by height** | Built. |

Every reply is certified at a height, so heights order everything and no clock is needed. The limit
splits in two. The committee's half: at each height, the grants shown, less the entries confirmed,
fit in balance plus limit. The device's half: it accepts nothing beyond a grant that it was shown.
Together they give the promise for every interleaving, not only the one that happened.

Spends are folded into runs with a digest that adds up, so it does not matter where segments were
cut. A thousandth of the burst, made up with realistic entropy, takes 46.6 kB: 47 MB from 1,000 machines.

The record cannot see the instant at which a device takes a reply in. So a device is judged by two
bounds: it may accept no more than the best reply seen so far, and refuse nothing within the
meanest reply that could have ended its last sync.

## Showing that it can fail

Hand-written records with one thing doctored test each rule. Then bugs were planted in the real
system. That needs a look at the code, so it was done only after the checker was finished and
published; until then its author had read nothing but the public formats.

`lab/planted/run.sh` plants fifteen, one at a time, and demands that the checker names the
very promise that each breaks. All fifteen were caught at the first try, and the run with no bug was
clean. Where the ledger's own assertion would have stopped the nodes first, the patch switches it off.

Choosing the bugs did show one hole. A ledger that called a grant expired too early was only noticed
if the hold was still there at the end, or was advanced: the device surrenders a held grant at once,
and the history then looks lawful. The record now notes each such answer, and the checker holds it
against the time of the request. That is the one rule that was added with the code in view.

## A false alarm

Two soak seeds reported an advance larger than the account's holds. The records showed why: a device
lost signal after its request had won a grant of 244, so the ledger held 244 and the checker knew of
none. The checker did allow for lost replies, but only for a device's *last* request, and this
device was answered again later. It now asks, at the height of each advance, whether any device has
an unanswered request old enough to have become a hold. That is stricter than before where the lost
reply is recent, and a test holds both sides.

## What workloads could not reach

A second, fresh reading of the promises found that workloads only spend and sync: no receipt, hand-in, order or read had ever met
a fault under load. Teaching the big checker about them would have meant limits that change and records that keep every spend, so
the [market](../docs/promises.md#the-market) is a separate, small trial that keeps everything and shares the soak's faults. It found no
bug in the system. It had two of its own:

- It took a hand-in that used a grant up for a renewal, because the expiry of an empty grant reads as 0.
- It missed a planted bug, a lowered limit that refills go on drawing on. That plant turned out to change nothing, since the ledger
  drains the limit just before it grants. But the hunt showed that nothing forbade escrow to grow while a limit drains. That is
  now checked, and catches the bug where it does have an effect.

We guessed that a new client, which has seen no confirmation, would be given old balances by nodes that were cut off. In two
markets with partitions, one with two liars too, none of some 3,000 such reads was older than the device's last sync.
