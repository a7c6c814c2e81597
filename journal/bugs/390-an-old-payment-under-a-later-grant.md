Status: open

# 390: A cheat can show a new phone an old payment under a later grant

**How it shows.** A cheat made a typed payment of 40.00 to a phone with no signal, which refunded it. That phone was lost and replaced before either had handed the payment in, and was never used again.
A copy of the cheat's device then synced without the payment, and she showed it to the new phone with the new grant. The new phone called it good, and refunded it too. The shop ended 40.00 down, and nobody was barred, since there is only one entry.
It needs a copied or tampered device, and a payment that the old phone never handed in. Payments that answer requests name their till, and are not affected.

**Cause.** The fixes of [408](408-good-at-two-devices.md) and [461](461-refunded-before-it-was-lost.md) take a receipt to be no older than its grant. But nothing in an entry says which grant it was made under.

**What was tried.** We made the successor demand a late enough payer's date as well. That stopped a cheat who gave the true date, but not one who dated the payment ahead, and it doubted an honest payer whose clock was slow. We did not keep it.

**Why it is open.** A successor can tell that an entry is new only if the entry holds something that could not be known before, such as the hash of its grant. That changes the format of every entry, and was not built. The lease of [435](435-lost-till-still-in-use.md) would not close it.

**Test.** `TestANewPhoneDoesNotTakeAnOldPaymentUnderALaterGrantForNew`, which is expected to fail.
