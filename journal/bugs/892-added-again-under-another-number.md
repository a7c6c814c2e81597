Status: fixed

Found by: the model that attacked the fix of 816.

# 892: A till that was added again under another number no longer handed in its receipts

**How it showed.** An accepted loss took a till's enrolment, and its key was added again to its own account, where it got another number. A sale of 7.00 whose receipt it held was then paid only if the payer synced, or through the stewards.

**Cause.** The fix of [816](816-whoever-gets-the-number-can-revive-a-dropped-till.md) had a dropped device settle nothing, since the account with its number may be a newcomer's.

**Fix.** A dropped device with receipts reads the account with its own key. If that works, and the account has the [origin](872-a-namesake-can-take-over-a-lost-till.md) that it knows, it settles them, and shows those that are paid as confirmed.
It asks nothing about its own payments, since their device number may be another's.

**Tests.** `TestATillThatIsAddedAgainUnderAnotherNumberHandsInItsReceipts`; `TestATillThatANamesakeAddsUnderAnotherNumberHandsNothingIn` holds the other side. On seven real nodes, the finder's sale was paid before the payer synced.

**Cost.** Each sync of such a device takes one more read. It stays stopped, so `sync` still exits 1 with `stranded`. If its new number is reported lost first, it cannot read the account, and hands nothing in.

**What failed on the way.** Taking out 816's rule mended this, and sent the sales to the newcomer.

**Tester.** A tester repeated the case on seven real nodes at 10c839dc, on the command line and in Chromium: the sale was paid before its payer synced, and with the fix taken out its test says "the sale is not paid". It broke when the till also held a receipt from a device that was lost in the same blocks: the till could not be retired, even anyway, which was new, and if that device's number had been given again the good sale was not handed in ([894](894-a-lost-payers-receipt-holds-up-a-dropped-till.md)). So "it settles them" was not always true. At 9fb203f7 both held, but for a till that is retired before it has ever synced ([897](897-retiring-before-any-sync.md)).
