Status: open

# 475: A payee cannot settle a receipt that is over 500 entries past its grant

**How it shows.** An honest device makes 501 payments with no signal, pays a shop 20.00, and is never heard of again. The shop hands the receipt in, and is not paid. After 500 it is.
[The board is promised](../../docs/for-the-board.md#the-promises) that either side's signal is enough. The till does warn: since [405](405-receipt-that-cannot-settle-called-good.md) it keeps such a receipt as pending, though its message ends by saying that handing it in will settle it.

**Cause.** The ledger confirms a log only in order, and a receipt carries only the last 500 entries before its own. The gap stays until the payer, or the payee of an earlier receipt, fills it.

**What is left to try.** No fix was tried. A receipt could carry its whole tail, at the cost of any bound on its size. Or the ledger could pay a spend beyond a gap out of the grant, and count it when the gap is filled, which gives up confirming in order.
Stopping the payer at 501 entries would break the promise that a device with no signal can spend all its grant.

**Tests.** `TestAPayeesSignalIsEnoughHoweverLongThePayerHadNone`, which is expected to fail.
