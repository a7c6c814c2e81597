Status: fixed

Found by: a model that tested the clients.

# 2221: A paid bill is in no sync's `bills_paid`, or in two

**How it showed.** A bill was never listed if `pay --fetch`, `serve` or a sync that could not print heard of it first, or if it came together with a discount. A second payment listed it again.

**Cause.** A bill counted as reported once its line was stored, and was added up apart from its state.

**Fix.** The table keeps a paid bill as untold until `sync` has printed it, and goes by the bill's state. `pay --fetch` reads no news.

**Cost.** One small row for each such bill, until it is printed or leaves the window.

**Tests.** `TestAPaidBillIsListedByTheFirstSyncThatCanPrint`, and the transcript "A paid bill is listed once, whichever sync heard of it, and again only if that could not be shown".
