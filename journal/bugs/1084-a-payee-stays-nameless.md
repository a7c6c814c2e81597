Status: fixed

Found by: a model that used release 1.0.0 as a seller does.

# 1084: A payee who was paid by number stays nameless

**How it shows.** A search by name missed the payment.

**Cause.** Only a till asked for names with its news, and nodes give none in a rush. No line was fetched twice.

**Fix.** Every device that reads news asks for the names. Opening the history fetches those that the newest 2,000 payments still lack.

**Test.** `TestAPayeeWhoWasPaidByNumberIsFoundByName` in `web/internal/wallet`.
