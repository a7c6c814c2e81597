Status: fixed

Found by: the review of 13a9591.

# 305: Pay-outs and dues are doubled, or called done and not paid

**How it showed.** An invoice was paid twice when other stewards ran its command again. A second, equal wage exited 0 and paid nothing. Two proposals of the same dues charged two months.
A file that had been paid was called expired, with the advice to draft it again.

**Cause.** A second try was told from a new order by a file's age.

**Fix.** The caller names the payment, and the ledger does one thing under that name for ever: see [302](302-a-correction-sends-the-mistake.md). The same again is `repeated`, and another amount is `name_used`.
`cooperative pay` and a write-off need `--ref`. `levy set --now` is named by the ledger's month, unless `--ref` is given.
A second try could straddle the turn of a month, so the next month's name is refused for 14 days after such a charge.

**Tests.** `TestLong_AnEqualPayOutIsNotCalledDoneAndLeftUnpaid`, `TestLong_APayOutThatIsRunAgainIsPaidOnce`, `TestLong_TwoProposalsOfTheSameDuesChargeOneMonth`, `TestAPayOutThatWasMadeIsNeverCalledExpired`,
`TestWhatHasANameIsDoneOnceForEver`, `TestASecondTryAfterTheMonthHasTurnedChargesNothing`. The fourth and fifth were seen to fail with names switched off.

**Cost.** Scripts must give each pay-out a reference of its own. The console has no field for the reference of dues, so a second charge in one month takes the command line.

**Second reader.** With the names taken out, a pay-out and a month's dues were doubled. The test of an equal wage ended as soon as it found that a reference is needed; it now pays both wages. Found [384](384-an-equal-write-off-is-called-done.md) and [386](386-honoured-twice.md).
