Status: fixed

Found by: the model that wrote the fixes of 401, 403 and 408.

# 435: A device that was reported lost, and has not heard, still acts as the account's oldest

**How it shows.** A member replaces the oldest device, and somebody goes on using it with no signal. It and its successor both call good a receipt that names no device.
By the same cause both can refund such a payment. A tester showed both on the real programs, at a0af2978. Payments that answer requests name their till, and are not affected. `device retire` on the old device, or one sync of it, ends the overlap.

**Cause.** This is what is left of [408](408-good-at-two-devices.md) and [403](403-refunded-twice.md). The old device cannot tell being replaced from having no signal.
It does have to be used after it was reported: the part in which a payer dated a payment ahead was closed with [390](390-an-old-payment-under-a-later-grant.md).

**Why no fix keeps the promise.** [R3](../../checks/PROMISES.md#receipts) has two halves: with no signal, a till calls an honest receipt good unless it has a listed doubt, and no receipt is good twice.
A typed payment belongs to the oldest device in use. Take an honest one, from a payer who has just synced, in three worlds:

1. The old device is the account's only one, and has had no signal for some time. It must call the receipt good, however long that has been.
2. It was lost in a river, and its successor has read the account. The successor must call the receipt good.
3. It was replaced, and is still used.

The old device sees the same in 3 as in 1, and the successor the same in 3 as in 2. So in 3 both call it good, and any rule that stops one of them doubts an honest receipt in 1 or in 2.

Only the receipt could show the old device a difference. But a payer syncs before it knows whom it will pay, and then knows only an account's number. To name the till, or prove which is lost, it would need the devices of every account, which Q4 forbids.
Otherwise each receipt must list every device that was lost since any till last synced, which has no bound.

**What we built.** A lease of 14 days, on top of 390's `granted_at`, so that it needs no clock. A device took only payments granted within 14 days of its last view of the account, and a successor only those granted over 14 days after it took over.
This bug's test then passed. But seven others failed, all of which have a successor take or refund a payment, among them `TestAMainDeviceThatKnowsItWasReplacedDoubtsAReceiptThatNamesNoDevice` and `TestANewPhoneRefundsWhatItTookItselfWhateverThePayersClockSays`.
That is world 2. Every member who replaced a phone would, for at least two weeks, be told of each typed payment that it may have been counted already, even with signal and once it was paid, and no device could ever refund those.
A shorter lease moves that to world 1: every stall that is without signal for longer. We judged either worse than the bug, which needs a device that its member has given up for lost to go on serving customers, and did not keep it.

**Test.** `TestADeviceThatWasReportedLostAndItsSuccessorDoNotBothCallAReceiptGood`.

**Second reader.** The three worlds hold, by reading, and for refunds too. World 2 rests on [money.md](../../docs/money.md#a-receipt), which says that the successor takes over, and not on R3 alone, since `wrong_till` is a listed doubt. A successor that never took a typed payment would keep R3, at the price of doubting them all for ever, which is a weaker promise and no fix.
A later reader looked for something that the old device could be shown with no signal, and found nothing: no receipt or request certifies that another device is lost, and one that names a newer till is also what an account with two tills has.

**Fix.** We took the lease after all, since a true doubt is better than a false "good". Three things make it cheaper than the first attempt. The ledger records when a lost device's turn ends, so the wait counts from the report, and a device that retires causes none. A payment that no device may refund is offered as a plain payment. And payments that name a receive-only till need no wait. Seven tests in which a successor takes typed payments at once now have the old device retire; what they demand of the successor is unchanged.
