Status: fixed

Found by: the review of 13a9591.

# 405: A till calls receipts good that it cannot settle

**How it showed.** A tampered device signed twenty receipts, each over 500 entries past its grant. The till called 2,000.00 good and was paid nothing, and the payer was not barred.

**Cause.** Such a receipt had only a warning.

**Fix.** It is pending, as `needs_payer`, unless the history shows it paid. At first a good receipt of that device which its tail reached was also enough: that was [490](490-a-short-receipt-behind-a-refused-one.md).

**Tests.** `TestAReceiptThatItsPayeeCannotSettleIsNotCalledGood`.

**Cost.** An honest device's 502nd payment with no sync is pending. [406](406-one-till-shown-twenty-limits.md) has the measured share.

**Second reader.** Its test fails without the doubt. By reading, a payer cannot hide that a tail is cut, since the grant's tip is checked, and the market's excuse is no wider than the rule.
