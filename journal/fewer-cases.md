# Fewer cases in the rules of money

## The problem

A review from outside, at `84d5379`, found thirteen defects in ordinary use, though no promise was broken. The worst:

- Looking at a request on a spare took the main phone from 399.77 to 0.01. One mistyped amount starved it for 190 days.
- Two devices paid 339.99 of a bill for 220.00, by accepting their defaults.
- A till said that 1,000.00 was paid, for 0.01 and a forgery that it had refused.
- Twenty retired copies had one till call 2,000.00 good, on a limit of 100.00.
- A device that knew it was a backup said nothing, paid, and was barred. One that had stopped could never start over.

Four earlier reviews had each been answered with a new state, and nearly all of these lay in those states or in fields with two meanings.
The stories never fetched, paid in parts or replaced a device, and the wallet's Go code had no tests. [The rules](../docs/money.md) are now three tables.

## Fetching

A fetch was sent as a `want`, which the ledger keeps and weighs against the siblings. A refusal was kept as demand.

| Option | Verdict |
|---|---|
| Send the usual want again after a fetch | The second message is the one that is lost when the spare goes back in its drawer. |
| A field of one request, met as far as the credit goes | A fetch that falls short takes all the free credit, for a payment that is then not made. |
| Bound what a refusal can add to demand | It still moves credit for a slip of the thumb, and needs a bound to tune. |
| **A field of one request, met wholly or not at all; and refusals count for nothing** | Chosen. The wallet fetches when *Pay* is pressed, and until then only reads the account. |

We expected to pay for deafness to refusals, since they are the one sign that a device has too little. We did not. Affordable payments refused, in percent,
on made-up traces (`tallyline-lab trade`; one run each, the same seed for both; 12,500 members in the first row and 4,000 in the others):

| | Before | After |
|---|---|---|
| The usual assumptions | 8.23 | 8.26 |
| The same, on another trace | 8.41 | 8.40 |
| A cushion of 3 days | 16.83 | 16.85 |
| A cushion of 60 days | 4.10 | 4.11 |
| No reserve | 8.79 | 8.77 |
| Other devices at hand on half the days | 5.52 | 5.53 |
| On all days | 3.34 | 3.33 |

On our own workloads (`bench/sizing -seed 11`), `suddenly-busy` went from 2.96 to 3.00, `lives-on-income` from 3.50 to 3.30, and three others did not move.
A device that runs short has mostly spent what it had, and that already raises its claim. We had no real community's trace for this comparison.

## Copies

There were five ways to detect a backup, and a half-restored state that paid but took no advice. Now a known copy stops, and retiring is its way on.

| Question | Chosen | Instead of |
|---|---|---|
| What shows a copy? | The committee has an entry or a request that it did not make, or its lock file is another file. | Also guessing from a grant's age. A backup that missed just one request now goes unnoticed, like one that missed none. |
| Which time of the lock file? | When it was made. | When it last changed, which `chmod` and hard-linking backups move. That was harmless as a warning, and would now stop an honest device. A folder that is overwritten in place is no longer noticed. |
| May a known copy give its grant back? | Yes, by retiring. | No. The usual copy is the only survivor of a drowned phone, whose member would lose most of their credit. |
| How long is a released grant honoured? | Until its claim window ends, or while its waiting spends are still shown. | For ever, subject to caps, pauses and a steward's pardon: five amounts, a flag and four functions. |
| What is a spend after that? | It waits as `ahead`, pinned and shown as owed, like one whose grant a rollback lost. | Barring its device. A rolled-back ledger cannot tell the two apart, and would bar an honest one. |

The cost falls on a payee who takes a receipt from a copied device and stays away for more than its claim window. That payee used to be paid, and now needs the stewards.

Retiring copies multiplied the credit because each retired device freed its grant at once, while tills would still take it. None of these but the last was built:

| Option | A cheat can show one till | An honest member loses |
|---|---|---|
| Keep a released grant set aside until it expires | the limit | all credit for two weeks, on changing phones |
| A retired device keeps its place until then | five limits | a place for two weeks, if all five are in use |
| Free only the largest of the retired devices' grants | six limits, with the five in use | the second phone's credit, on changing twice |
| **Free at most four other devices' grants at once** | five limits, as with no retiring | the fifth largest amount that was given back lately, which is nearly always nothing |

Five limits is what surrendering on five devices already allowed. Across tills a copy is not bounded at all, and no offline design can bound it.

## Parts

The request for the rest had a count in its reference, and only the till's notebook knew what the whole bill was. Now the reference ends with what was due.
Any history that has the parts then shows what is owed, on any device and after any time, and the wallet keeps no requests.

A device with no signal cannot know that another has paid a part, so no rule prevents overpaying. What we can do is never suggest it: a part has no default amount,
nor has a request that may not count a part which the device knows of. We first kept a till's parts for ever and listed what was owed from those alone.
That showed a debt for ever once a rest that was paid without a receipt had scrolled out of the history. A bill is now listed only if one of its parts is in the lines at hand.

A receipt that is already in the till's history is not refused, because with signal on both sides that is the normal case: the payer's sync is quicker than the scan.
It is doubted if it is dated more than ten minutes away.

## Bad news

Each front end used to compare lists before and after a sync, and so missed whatever another command had learnt. The device now saves a notice in the same record
as its cause. On the command line, only a terminal or `tallyline notices` counts as having shown it, since a script's output may go nowhere.
We first worked out why credit was given back when the notice was shown, from the last view of the account. The reason then changed with the next payment, so the ledger gives it.

## The count

| | Before | After |
|---|---|---|
| Fields in a device's fixed record | 25 | 20, and a list of notices |
| Numbers and flags that the ledger keeps of a device's released grants | 11 | 8 |
| Fields of the wallet's notebook that this change took away | | 2 |
| Error codes that it took away, and added | | 3, and 0 |
| Shipped lines, net, with the fixes of [three reviews](reviews.md#payments-fifth-pass) | | **about 590 more** |

We had hoped that the lines would fall, and they did not. Notices and bills in parts are new duties, in the device and in two front ends.
A second reading of the device, the client, the ledger and the command line found no dead code, and about 70 lines of repetition, which went.
What could still go, each at a price: the till's proof of a fork that it refused (90 lines; such a cheat would not be barred), the meter that checks a
very long receipt's total (50 lines; that cheat would be shown as owing, not barred), and a payer's questions about payments to new accounts (60 lines, and a field in the ledger).
We kept all three: together they would not make up the difference.

## What the reviews left open

| Problem | Chosen | Instead of |
|---|---|---|
| A fetch whose answer was lost stayed on its device. | The device signs a release down to what it has, and sends it at once. | A fetch that expires quickly: the committee cannot tell a lost answer from a device that paid and lost its signal, whose payment must be honoured. Or sending the payment with the fetch: a lost answer then leaves the member not knowing whether they have paid. Our first version cut the grant back to a remembered figure, and undid other syncs. |
| A device that knew of no part paid an old request. | No default after ten minutes, and no part is suggested if one device could pay it all. | No default on any account with two devices, which has members type nearly every purchase. |
| A payer rewrote what a reference says is due. | The payee adds up the parts, and the till notes what it asked. | Hiding the total in the reference: a history that lacks the first part then looks the same as a rewritten one. We also built moving the rest to a new bill, which missed a part that was never shown. |
| The command line dropped its debts after 100 new lines. | It reads the gap, as the wallet does. | Keeping them regardless, though the gap may have paid them. |
| A receipt that was dated ahead passed at a second till. | A statement's line has its block's time. | Doubting early dates at the first till, where honest clocks are wrong too. |
| A fork of a forgotten receipt barred nobody. | Proofs of forks are a list of their own. | A stand-in for the forgotten receipt, which once counted as paid. |

With three of seven node processes paused under 24 fetches at once, five times over, all 120 failed and none left a grant or an escrow changed. Before the change, 118 left their escrow raised.
Refusals on two new traces of 4,000 members went from 8.41% at `84d5379` to 8.35%, and from 8.71% to 8.79% (one run each).

## The tests

We planted fourteen bugs, among them the four that the review's tests had missed, and each is now caught by the stories, the wallet's tests or the device's.
One of our new tests missed its bug at first: it cut a joining wallet off at each of eight calls, and the order was not among the first eight.
`client` had fallen to 81.5% of mutants killed, and is at 91.2% (1,111 of 1,218) after the reviews' fixes.
