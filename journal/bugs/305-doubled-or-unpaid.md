Status: fixed

# 305: Pay-outs and dues are doubled, or called done and not paid

**How it showed.** An invoice was paid twice when other stewards ran its command again. A second, equal wage exited 0 and paid nothing. Two proposals of the same dues charged two months.
A file that had been paid was called expired, with the advice to draft it again.

**Cause.** A second try was told from a new order by a file's age.

**Fix.** The caller names the payment, and the ledger does one thing under that name for ever: see [302](302-a-correction-sends-the-mistake.md). The same again is `repeated`, and another amount is `name_used`.
`cooperative pay` needs `--ref`. A write-off is named by its amount, and `levy set --now` by the ledger's month, unless `--ref` is given.
A second try could straddle the turn of a month, so the next month's name is refused for 14 days after such a charge.

**Tests.** `TestLong_AnEqualPayOutIsNotCalledDoneAndLeftUnpaid`, `TestLong_APayOutThatIsRunAgainIsPaidOnce`, `TestLong_TwoProposalsOfTheSameDuesChargeOneMonth`, `TestAPayOutThatWasMadeIsNeverCalledExpired`,
`TestWhatHasANameIsDoneOnceForEver`, `TestASecondTryAfterTheMonthHasTurnedChargesNothing`. The fourth and fifth were seen to fail with names switched off.

**Cost.** Scripts must give each pay-out a reference of its own. The console has no field for the reference of a write-off or of dues, so a second, equal one takes the command line.
