Status: fixed

Found by: the review of 13a9591.

# 503: A till called half a bill paid

**How it showed.** A till kept a forgery with the number of a payer's next payment. When that payment, half of a bill, was confirmed, the till took it for the other half. A forgery with the wallet's own next number replaced "You have paid".

**Cause.** Two payments with one number are told apart by a suffix, which moves when one is confirmed. The screen remembered parts by number and suffix. And receipts were listed before the device's own log.

**Fix.** Parts are remembered by number alone, and the log is listed first. The rest of a bill also ends the sale only when the good and confirmed parts add up to all of it. A repeated receipt is shown beside its own payment, and not another with its number.

**Tests.**

- `TestLong_ATillDoesNotTakeOnePartOfABillForTheNext`
- `TestLong_APayerIsShownItsOwnPaymentWhateverReceiptsItKeeps`
- `TestLong_TheRestOfABillDoesNotEndASaleWhoseFirstPartIsInDoubt`

**Cost.** None.

**Second reader.** With the fix taken out of the till's screen, its two tests called half a bill paid. Other orders of forgery, part and confirmation were only read through, and none calls a bill paid.
