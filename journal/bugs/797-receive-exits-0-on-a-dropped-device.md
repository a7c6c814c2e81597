Status: fixed

Found by: the model that attacked the fixes of 761, 765 and 766, at 3ab39872.

# 797: On a device that the ledger had lost, `receive` exited 0

**How it showed.** Ana's account was lost in an accepted loss, and Zed got its number. Her device stopped. Tom paid her earlier request, `receive` exited 0, and Zed got the money.
The wallet said that the receipt would be checked with signal, and showed such money as on its way. Retiring promised to go on handing in, and said nothing of payments that were never confirmed.

**Cause.** `receive` listed the doubts for which it fails, and the fix of [766](766-a-device-that-the-ledger-lost-goes-on-paying.md) added one that was on no list. The doubt `wrong_till` also hid it.

**Fix.** `receive` lists the doubts for which it exits 0, as its page does, and fails for any other. A dropped device gives `stranded` before `wrong_till`,
and shows its unsettled receipts as pending for that reason, even those that it had called good. The wallet and `device retire` have words for it.

**Tests.** `TestReceiveFailsForEveryDoubtThatIsNotTheSellersToWeigh`, `TestADroppedDeviceSaysOfEveryReceiptThatItCannotSettleIt`, `TestRetiringADroppedDevicePromisesNoHandingIn`, `TestLong_TheWalletHasWordsForAWrongClockAndForLostRecords`.

**Cost.** A `receive` that is run again after it was cut off also exits 1 if the receipt has meanwhile become `confirmed_before_loss`.
Zed still gets the money: a payment to a number that is given out again is part of what a loss costs.

**Tester.** On a dropped device, `receive` exited 1 with `stranded`, the wallet in Chromium said that the money may go to another member, and earlier receipts turned to "Not checked". The tests of the exit status and of the kept receipts fail with the fix taken out, and the planted bug `market-any-till`, which changed only in a line of context, is still caught. "A dropped device gives `stranded` before `wrong_till`" is untrue of the wallet, for a typed payment shown to a device that is not its account's oldest (bug 818). Another member can also undo the drop (bug 816).
