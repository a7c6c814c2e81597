Status: fixed

Found by: a tester, at e5629717.

# 4353: Four wrong words in the wallet

**How it showed.** A proof gave `till-5-eKurEUTpfBJN/12.50` as what it was for. A payment that had bounced was headed "Payment made". "Name checked by the cooperative" stood above "The name was not checked". A search missed `#4:2`, which is how an export writes a payment's number.

**Cause.** The proof showed the raw reference. The heading went only by the payment's direction. The two sentences were about two names, the attested one and the typed one. The search compared the whole word.

**Fix.** A proof shows only the payer's own note, by the rule that exports use. A refused payment is headed "Payment failed". The warning speaks of the name that was typed. A search ignores `#` before a number.

**Tests.** `TestAProofDoesNotGiveARequestsReferenceAsItsPurpose`, `TestLong_APayerIsToldOfABounceAndOfARequestThatIsPaidAlready`, `TestASearchFindsAPaymentByItsWholeNumber`, and the browser's test of a name in `web/names_test.go`.

**Cost.** The wallet no longer shows which request a proof paid. The command line and the console still do.
