Status: fixed

Found by: a model, as second reader of the fix of 410.

# 460: With one receipt waiting, a faked rush still kept a till from hearing of a bar

**How it showed.** A till with a receipt waiting synced in a rush, a minute after a device was barred, and then called that device's receipt for 50.00 good. A cheat can see to it that a receipt waits, by paying 0.01 and not syncing.

**Cause.** The fix of [410](410-a-rush-hides-a-bar.md) left out two kinds of sync: one whose refill took over five seconds, and those that come back for receipts. The second kind is what an open wallet makes by itself while a receipt waits, for up to an hour.

**Fix.** Such a sync reads an update about no receipts, with no news, and keeps only who is barred or lost.

**Test.** `TestATillWithAReceiptWaitingHearsOfABarInARush`.

**Cost.** In a real rush, each of those syncs makes one small read where it made none. The whole burst was not run again with this change.

**Second reader.** Without the fix both cases of its test fail. Reading what the extra read keeps found nothing wrong.
