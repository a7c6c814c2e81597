Status: fixed

Found by: a tester, at 24e3d881.

# 4460: A hidden tab called a counted sale good

**How it showed.** A tab that was out of view noticed a payment. A second tab scanned its receipt and said "It is good, but count it once", and the seller gave the goods. The first tab then came into view with "This payment is good", and no warning.

**Cause.** It came from the fix of [4311](4311-a-sale-that-nobody-saw-was-called-counted.md), and is not on e5629717. That fix let the receipt of an unseen sale be good, but the verdict that was already drawn never looked again.

**Fix.** A verdict that was drawn out of view follows the sale, and gains the warning as soon as the device has taken a receipt of it. `Account.Arrived` now fills in `Taken`, as `Notice` does.

**Test.** `TestLong_ASaleThatWasNoticedOutOfViewWarnsOnceAnotherTabHasItsReceipt`, in `web`.

**Cost.** Such a screen makes one read after each change to the wallet. It also gains the warning if the seller has read it before the other tab's scan.
