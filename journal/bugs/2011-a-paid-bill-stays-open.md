Status: fixed

Found by: a model that tested the clients.

# 2011: A paid bill stays open if its device syncs late

**How it showed.** A busy account's device synced over a grant's lifetime after a bill was paid. The bill stayed `open` for good, with no event.

**Cause.** The table gave up on a gap in the statement that lay beyond its window.

**Fix.** It keeps a gap that a bill or an event may need ([1584](1584-a-shop-that-was-away-misses-payments.md)). A gap is filled from its newest line down, so the table now also keeps a refund until the payment that it names has arrived. Otherwise such a bill was `confirmed` though it was paid back. A payer that asks about a link reads beyond its window, so no second payment is hidden there.

Version 2 kept no trace of the gaps that it gave up. So if an upgraded table has an unpaid bill from beyond its window, the device reads that part of the statement once more, and keeps only the payments that its bills lack, with their refunds.

**Cost.** A till that was long away fetches all that it missed. An upgraded till with such a bill reads back to its first bill, and says `behind` until then.

**Tests.** `TestABillWhosePaymentVersionTwoGaveUpOnIsFoundPaid`. The transcripts "A shop that was away for months hears of every payment", "A till that was away for months hears that a bill was paid back" and "Asking about a link finds a payment beyond the window, and takes no news from the next sync".
