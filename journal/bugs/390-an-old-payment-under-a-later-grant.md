Status: fixed

Found by: a model, as second reader of the fix of 461.

# 390: A cheat could show a new phone an old payment under a later grant

**How it showed.** A cheat made a typed payment of 40.00 to a phone with no signal, which refunded it. That phone was lost and replaced before either had handed the payment in, and was never used again.
A copy of the cheat's device then synced without the payment, and she showed it to the new phone with the new grant. The new phone called it good, and refunded it too. The shop ended 40.00 down, and nobody could ever be barred, since there was only one entry.

**Cause.** The fixes of [408](408-good-at-two-devices.md) and [461](461-refunded-before-it-was-lost.md) took a receipt to be no older than its grant. But nothing in an entry said which grant it was made under.

**Fix.** A payment that names no till has `granted_at` in its entry: the certified time of the grant that it was made under. A till calls it good only if that time is in its own turn, and is no later than the grant in the receipt.
A cheat can write any time, but the old phone saw no grant from after its loss, so it took no entry that says so, and the new one takes no other. A successor refunds from its statement only what was both granted and confirmed in its turn.
No payer's clock counts any more, which also ends the part of [435](435-lost-till-still-in-use.md) in which a payer dated a payment ahead. The ledger carries the time, and does not judge it.

A hash of the grant would do the same, but a receipt that is made again after a sync has another grant, and a line of a statement has none. A time needs neither.
A device no longer replaces its grant's proof with an older one of the same grant, so that a receipt made again is never older than its entry.

**What this does not stop.** The cheat can still keep the first payment back, and have her copy make *another* with the same number. We ran that: the new phone calls it good and refunds it, and the shop is again 40.00 down.
That is a copy which pays two tills with no signal, [423](423-a-copy-cheats-offline-payees.md): the second payment is real, and the money went when the first was refunded and never paid. It is a fork, so she is barred if the old phone ever syncs, as she was in that run.

**Tests.** `TestANewPhoneDoesNotTakeAnOldPaymentUnderALaterGrantForNew`, `TestAPaymentThatIsDatedAheadIsNotForBothAPhoneAndItsSuccessor` and `TestANewPhoneRefundsAPaymentOfASlowClockThatItHasOnlyInItsStatement` fail without the fix.
`TestAReceiptThatIsShownAgainUnderAnotherAnswerIsGoodAtASuccessor` fails if a late answer replaces the proof. For the tail: `TestEveryMixOfEntriesComesOutOfATailAsItWentIn`, `TestATailStatesItsGrantsTimeOnce`, `TestATailThatSharesATimeMustBeWhole`.

**Tests whose demands changed.** `TestEachPaymentCanBeRefundedByOneDeviceOnly` pays with `Pay`, and not `Spend`. It had the successor refund a payment from a payer who had not synced since it took over. It now demands that nobody refunds that one, and that the successor refunds the next.

**Cost.**

- The format of an entry: the time takes the place of a refund's `seq`, where `device` is 0. All earlier bytes mean what they did. Lines and payments in JSON have `granted_at`.
- A typed payment is 9 bytes longer in a log, a sync and the archive, or 5 if it has a note. Payments that answer requests, and refunds, are as they were.
- A sealed tail states the time once, so a receipt is at most 15 bytes longer however many plain payments are in its tail. Each typed payment in it that has a note adds 5.
- The lab's devices that sign no receipts write no time either, so its figures for bytes are for entries without one.
- A typed payment from a payer who had not synced since the change of phones goes back as a plain payment, even if it was made after the change.

**What failed on the way.** Demanding a late enough payer's date stopped no cheat who dated the payment ahead, and doubted an honest payer whose clock was slow.

**Second reader.** With the entry's time taken out of `takes` and of refunds, its tests fail. A forged grant and a late answer across a handover got round it: [393](393-an-old-payment-under-a-forged-grant.md) and [394](394-a-late-answer-of-the-last-committee.md). By reading, the shared time is under the payer's signature, and makes no entry longer than the longest that a tail could already hold. The changed test is as strict, and the vectors `typed_sync` and `typed_hand_in` now show the field.
