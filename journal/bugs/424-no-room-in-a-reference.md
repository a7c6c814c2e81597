Status: fixed

Found by: the review of 13a9591.

# 424: A bill's reference dropped what was due, and its payer was told that it was paid

**How it showed.** With a million devices enrolled, the third round of a bill of 1,200.00 did not fit in 32 bytes. The request left out the amount and the round, and the payer's device refused it as paid.

**Cause.** A reference that was too long fell back to the bill's bare reference.

**Fix.** It falls back to [a shorter form](../../docs/protocol.md#requests). If even that does not fit, the till asks for the rest under a new reference.

**Tests.** `TestLong_TheRestOfABillCanBePaidWhateverTheTillsNumber`, `TestTheRestOfABillCanBePaidInAnyRound`.

**Cost.** References have a second form. A rest that is asked for under a new reference, which takes 36 rounds or a bill of millions, is not counted towards the old one in the list of what is owed.

**Second reader.** Without the short form and the new reference, `TestTheRestOfABillCanBePaidInAnyRound` fails as stated. Reading found nothing more.
