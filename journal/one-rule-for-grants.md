# One rule for grants

## The problem

A tester found ten ways in which a parcel's reply left a device with the wrong grant ([4100](bugs/4100-a-lowered-limit-never-reached-a-parcel-device.md) to [4109](bugs/4109-a-reply-had-no-second-round.md)). One took an honest member to -800.00 on a limit of 50.00.
Ten functions each adjusted the grant, and each guessed whether its answer was late. Four earlier fixes had each added a guard that was right for its own case.

## The size of a grant

The device keeps three ceilings, all counted from the start of its log: what its newest answer states, what it has kept of the grants that it has given back, and the newest advice. It may pay up to the lowest. Answers are ordered by epoch and height, and the newer replaces the older, so the order of their arrival cannot matter.

| Option | Outcome |
|---|---|
| Give credit back as soon as an answer advises it | Not built. A reply from under a cap, opened before the reply that lifts it, would cost the credit, and opened after it would not. |
| Obey advice at once, and give back only when the next offer is signed | Chosen. Until then, newer advice can take its place. |
| Keep only the newest answer, and take the advice from that | Not built. Before version 5 of the rules, the answer to a payment has no advice. It would renew a grant above a lowered limit, and make the reply with the advice count as late. |
| Keep the newest advice beside the newest answer | Chosen. A device that hears of a grant with no advice asks again. |

Three first guesses were wrong.

- We let a fetch keep at least its payment. The test of properties showed, on 2 of 400 seeds, that a fetch could then renew a grant above a lowered limit. It now obeys, and fetches again.
- We then had a fetch obey all advice. The stories showed that it gave back credit for the other devices, so from version 5 it keeps whatever is renewed. Earlier versions do not tell the two kinds of advice apart.
- We took a paused account's answer as advice to keep everything. Before version 5 it says nothing, so only the read that comes with it counts.

## The life of a grant

| Option | Outcome |
|---|---|
| End each grant when the ledger does, by the device's clock | Not built. It is the shortest code, and gives a villager the days of the trip. But a slow clock would lengthen the grant by up to that trip, and a grant would no longer count from its request. |
| Count from the request if it is remembered, and otherwise from the ledger's date | This was the old design. The two dates are days apart, so each change from one to the other needed a guard. |
| Remember when each parcel was packed | Chosen. Every answer gives a grant the same date, whatever the clock says. |

The device remembers 64 parcels and 4 other requests. A request that it has forgotten counts from an earlier parcel, or from the grant in hand. A reply brings its own parcel's date, which serves the folders of earlier releases.
The one exception is a grant that the ledger has kept through an accepted loss ([2902](bugs/2902-a-loss-ends-a-grant-that-it-did-not-take.md)), which counts from the ledger's date.

## One delivery and one sync

A sync gives credit back and asks again. A parcel cannot, since its device goes on paying while it is away. Only a grant that has surely expired can be given back unasked, and a parcel does that with its second request. If its first request is renewed, the release is about an earlier grant and does nothing, just as a sync would have released nothing.
In the other cases the reply cuts the grant at once, and says that another parcel is needed.

## What the next tester found

The rule broke in five ways ([4400](bugs/4400-a-parcel-from-before-a-loss-stops-its-device.md) to [4404](bugs/4404-a-fetch-undoes-a-lowered-limit.md)). Two of the fixes had a choice, which we weighed on paper.

| A release that a parcel in between has outdated | Outcome |
|---|---|
| Make every release about all requests so far | It is one line. But a sync that fails for want of signal would then undo the refill of a parcel that is away. |
| Make every parcel's release about all requests so far, while credit is unreleased | Each parcel would undo the refill of the one before, for ever. |
| Have the ledger count a release against later renewals | The device may by then have taken such a renewal as a whole new grant. |
| Do it once, for the parcels that were away when the advice came | Chosen. It takes one stored number. |

| Receipts after the lifetime is shortened | Outcome |
|---|---|
| End the grant when its standing does | It blocks a device from a grant that is live at the ledger, which was bug 4101. |
| Keep the earlier standing for receipts | It needs no new rule, but covers only what was left of the earlier allowance. |
| Have tills allow the old lifetime to everybody | They would call good the receipts of grants that have truly expired. |
| State a longer `lifetime` | After an outage the block's time is stale, so a device would count past the ledger's end. |
| State the later `expires` | Chosen. It takes version 5. |

## Measured

`TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive` works out what a device should be able to pay from the ledger's books. On e5629717 it fails on 114 of 500 seeds, and on 7 of the 48 that are quick:

| First failure on a seed | Seeds |
|---|---|
| It can pay more than the orders that it was told of allow | 104 |
| The order of its answers changes the amount, or the end | 5 |
| Its grant counts from after it was asked for | 3 |
| It is refused what its newest answer allows | 2 |

With the same weights for every seed, it failed on 83 of 400, but on only one of the first 24. Each seed now draws its own weights.

This is the share of affordable payments that were refused, in per cent. The village had five seeds, and about 22,000 payments.

| | e5629717 | Now |
|---|---|---|
| `tallyline-lab trade`, 1,500 members, seed 7: all | 8.47 | 8.47 |
| The same, in town | 1.43 | 1.43 |
| A village with a carrier | 1.71 | 1.77 |
| A village with a carrier, visits and faults | 5.13 | 4.97 |

The village with no faults refuses 13 more payments, under version 4 of the rules too. We guessed that the cause was the advice to keep 15% free, and had replies pass that over. No figure changed, so we took it out again. That leaves the advice to share with a second phone, which now counts the payments made since packing. We did not test that.

The code did not get shorter, as we had meant it to. The files that decide a grant grew by about 170 lines, for the stored ceilings, the parcels' dates, and the reading of earlier folders.
