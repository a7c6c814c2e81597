Status: fixed

Found by: the tester who attacked the fix of 816.

# 892: A till that was added again under another number no longer handed in its receipts

**How it showed.** An accepted loss took a till's enrolment, and its key was added again to its own account, where it got another number. A sale of 7.00 whose receipt it held was then paid only if the payer synced, or through the stewards.

**Cause.** The fix of [816](816-whoever-gets-the-number-can-revive-a-dropped-till.md) had a dropped device settle nothing, since the account with its number may be a newcomer's.

**Fix.** A dropped device with receipts reads the account with its own key. If that works, and the account has the [origin](872-a-namesake-can-take-over-a-lost-till.md) that it knows, it settles them, and shows those that are paid as confirmed.
It asks nothing about its own payments, since their device number may be another's.

**Tests.** `TestATillThatIsAddedAgainUnderAnotherNumberHandsInItsReceipts`; `TestATillThatANamesakeAddsUnderAnotherNumberHandsNothingIn` holds the other side. On seven real nodes, the finder's sale was paid before the payer synced.

**Cost.** Each sync of such a device takes one more read. It stays stopped, so `sync` still exits 1 with `stranded`. If its new number is reported lost first, it cannot read the account, and hands nothing in.

**What failed on the way.** Taking out 816's rule mended this, and sent the sales to the newcomer.
