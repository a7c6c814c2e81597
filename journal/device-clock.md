# The device's clock

A device must refuse an expired grant, offline, with a clock that may be years out or be set by its owner.

| Option | Why not |
|---|---|
| Compare the date with the grant's expiry | A phone that is two weeks fast can never pay, and syncing does not help. One that is slow pays for ever. |
| Correct the date by an offset learnt at each sync | Mends a wrong date, but setting the clock back still revives a grant. And a late answer teaches a wrong offset. |
| The system's monotonic clock | It starts again at every boot, or every page load, and may stop during sleep. |
| **Add up the wall clock's forward steps, durably** | Chosen. |

The lifetime is counted from when the device *asked*, not from when it heard. The ledger starts counting later than that, so
the device stops first, however long the answer took. A device remembers when it made its last four unanswered requests, and
ignores a grant that it cannot date; its next sync restates the grant under a new request.

## When a reading is saved

Saving every reading would make each look at the wallet a write. Saving only with payments lets a device see its grant expire,
restart with the clock set back, and pay again. So a reading is saved with any other write, and by itself if the clock went
back, if the grant has just expired, or if a minute has gone unsaved. The first of those is easy to miss: without it a
process forgets the step back, and counts nothing until the clock has caught up with its old reading.

## What it cannot do

Time that passes while the program is not running, and is then taken off the clock before it runs, is never seen. Such a
device pays past expiry. That costs nobody anything, since an expired grant stays in escrow and still backs those spends;
and payees refuse its receipts by their own reckoning. A clock that jumps ahead ends the grant early, until the next sync. We
could not tell that jump from a month in a drawer.

## The payee's side

A payee compares a receipt's expiry with the last certified time that it heard, plus the age that its own clock has gained
since. It does not use its date, unless it has never synced. The estimate errs early, by the answer's delay, so a payee may
accept a receipt that expired moments ago; that spend is confirmed all the same. A payee whose clock jumps ahead refuses good
receipts until it syncs, and the refusal says so.
