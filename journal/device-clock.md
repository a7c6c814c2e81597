# The device's clock

A device must refuse an expired grant, offline, with a clock that may be years out, be reset by a flat battery, or be set.
And putting its clock right must never cost it a live grant.

| Option | Why not |
|---|---|
| Compare the date with the grant's expiry | A phone that is two weeks fast can never pay, and syncing does not help. One that is slow pays for ever. |
| Correct the date by an offset learnt at each sync | A phone that synced in 1970 and is then put right is 57 years late. One that is reset to 1970 pays for ever. |
| The system's monotonic clock | It starts again at every boot, or every page load, and may stop during sleep. |
| Add up the wall clock's forward steps, durably (commit `b47dd1c`) | Our first choice. A flat battery resets the clock, putting it right counts as 57 years, and the grant is dead. |
| The same, less any step forward that undoes a step back | It mends that one story, but not a clock that jumps ahead and is put back, nor one that was wrong at the sync. |
| **The least time that the readings allow** | Chosen. |

## The wrong guess

We took a grant that comes back to life for the danger, and tested that nothing revives one. But expiry protects no money:
an expired grant stays in escrow, and backs whatever is paid from it. A month in a drawer followed by a clock set back gives
the very same readings as a clock that jumps a month ahead and is put right. One of the two must be misjudged, and only
refusing the second hurts anybody.

## The rule

This is the rule as we chose it. [The rules of money](../docs/money.md#the-devices-clock) have it as it stands.

A grant has a stopwatch, which starts at the *request*. The ledger starts counting later, so with a steady clock the device
stops no later, however long the answer took. At each reading the stopwatch shows the least of:

1. what it showed, plus the step forward. This is all there is while the clock shows a date before the request;
2. the date less the date of the request, as the device's clock had it;
3. the date less the *ledger's* date of the request. A clock that was slow gets this only once it has taken a step that
   might have put it right: back, or forward by half its lag or by a lifetime. A lag under an hour is ignored;
4. the date less the request's date as the clock had it once set back to between those two. A story found that a fast clock, put right and later
   set wrong and right again, otherwise counted all the days by which its grant's block was stale.

A long step that lands just short of either date, as when the time is set by hand, counts as nothing. So when the clock is
right, the stopwatch never shows more than the truth, whatever came before. The exceptions concern a clock that was slow
at the request: the ignored hour, a lag made up in many short steps, and a grant from a block whose time was stale. A clock that is ahead *now* stops
payments until it is put right or the device syncs.

A device remembers when it made its last four unanswered requests, and ignores a grant that it cannot date; its next sync
restates the grant under a new request.

## When a reading is saved

Saving every reading would make each look at the wallet a write. So a reading is saved with any other write, and by itself if
the clock went back, if the grant has just expired or revived, or if a minute has gone unsaved. Loading plays the saved
steps through the same rule.

## What it cannot do

An owner who sets the clock back to within the grant's lifetime pays on past expiry. So does a device whose clock was slow,
by up to its lag, if it lay unused for half of that. Those spends are confirmed like any others.

No rule can do better with only a date to read: a clock ten days slow that lies unread for 23 days gives exactly the readings of one
that lies unread for 13 and is then put right, and the first grant is dead while the second is live. So the device says what it does know: at
the sync, that its clock is slow, and from the earlier of the two expiries, that the grant may have expired.

## The payee's side

A payee compares a receipt's expiry with the last certified time that it heard, plus a second stopwatch that started then.
It does not use its date, unless it has never synced. The estimate errs early, except while the clock is ahead; that is one
reason why a receipt that seems expired is [kept as pending](receipt-fates.md).
