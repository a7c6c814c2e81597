Status: fixed

Found by: a model that tested the clients.

# 2647: A receipt makes a part that was paid back count again

**How it showed.** A staff till billed 10.00. A part of 9.00 was paid, and the office paid it back. The till then took a receipt for 1.00, and at its next sync called the bill `confirmed`.

**Cause.** The till put every payment that it already knew of before another device's refund, so the refund seemed a discount on a paid bill.

**Fix.** A known payment counts as later than a newly heard refund if the dates say so, and the refund does not say that the bill was paid. The ledger's order would reopen a discounted bill whose last payer syncs late. Demanding both was tried first, and a tester got round it with a refund that synced last.

**Cost.** The fix holds only while the two devices' clocks agree to within the time between the refund and the part. The rest is open, as [2845](2845-a-wrong-clock-makes-a-refund-a-discount.md).

**Tests.** The transcripts "A part that was paid back does not count because the till has since taken a receipt", "Nor does a part that was paid back count because its refund is confirmed last" and "But a discount is one, though the last part's payer syncs only after it".
