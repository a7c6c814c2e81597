Status: fixed

Found by: a model that tested the clients.

# 2654: The wallet's till calls a sale good in money that was paid back

**How it showed.** A staff till showed a request for 10.00. A part of 9.00 was paid and refunded, and 1.00 followed. The till said that 10.00 was good.

**Cause.** It added up the confirmed payments with no refunds taken off.

**Fix.** If less is kept than was asked, it demands what `bills_paid` does. It shows no more than the account has kept.

**Cost.** None.

**Tests.** The transcript "A till does not notice a sale in money that was paid back".
