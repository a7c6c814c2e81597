Status: fixed

Found by: a model that tested the clients.

# 2646: A wallet pays this month's rent again without showing the earlier payment

**How it showed.** Another device had paid "Rent". The wallet was given "rent" for another amount, and did not show that payment. With another order to that payee it paid again, and with none it refused the order with no way on.

**Cause.** One rule chose the payment that stops an order, and another the payment that is shown. Only the first ignored case.

**Fix.** The payment that would stop the order is the one that is shown. Only if there is none does the device look for a weaker likeness to warn of.

**Cost.** None.

**Tests.** `TestThePaymentThatWouldStopAnOrderIsTheOneThatItsMemberIsShown`.
