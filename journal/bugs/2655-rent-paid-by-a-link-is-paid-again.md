Status: fixed

Found by: a model that tested the clients.

# 2655: Rent that was paid by a link is paid again by a new standing order

**How it showed.** A member paid her landlord's link, and then added an order for the same amount. It paid the month again.

**Cause.** The search for a like payment passed over every payment of a request.

**Fix.** That exception is gone.

**Cost.** An order needs `--anyway` if a bill of the same amount from that payee was paid in the period before it.

**Test.** The transcript "Rent that was paid by the landlord's link is a like payment too".
