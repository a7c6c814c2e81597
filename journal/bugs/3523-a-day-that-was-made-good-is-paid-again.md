Status: fixed

Found by: a model that had not written the code, by a test.

# 3523: A standing order's day that was made good was paid again

**How it showed.** A phone paid a week's rent of 10.00 behind a gap, gave the receipt, and was lost. The stewards made that payment good from the payer's account. The new phone offered the order with that week still due, and paid it once the member had resumed the order.
The landlord had 30.00 for two weeks, and nobody was told.

**Cause.** The fix of [3300](3300-a-bill-that-was-made-good-is-paid-again.md) counts such a line towards a bill. A standing order looks for like payments by another way, which saw only spends.

**Fix.** That search now takes the line for its spend too. So a careful payment of the same amount, within an hour of the stewards' order, also asks the member first.

**What remains.** If the new device pays the day before the stewards make it good, it is paid twice, as in [2423](2423-a-lost-devices-orders-end.md).

**Test.** `TestADayOfAStandingOrderThatWasMadeGoodIsNotPaidAgain`, in `member`.
