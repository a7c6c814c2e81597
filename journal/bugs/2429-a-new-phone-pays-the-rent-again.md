Status: fixed

Found by: a model that tested the clients.

# 2429: A new phone pays this month's rent again

**How it showed.** A phone paid the rent by standing order, and was replaced. The member added the order on the new phone before that had the whole history. Nothing warned of the first payment, and the rent was paid twice.

**Cause.** The device looked only in its own table, and only as the order was added.

**Fix.** Before an order's first payment, the device reads what it lacks of that period's statement. If another device has paid that payee the same amount, or with the same note, the order waits with `seems_repeated` until the member resumes or cancels it.

**Cost.** An order's first payment takes one more read, or on a busy account's new device all the period's pages. If that fails, the order stays due.

**Tests.** `TestANewDeviceLooksForAnOrdersFirstPaymentInTheHistoryThatItLacks`, and the transcript "An order waits if its device then hears that another has paid its first period".
