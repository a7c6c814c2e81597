Status: fixed

Found by: the soak, seed 9310017.

# 631: The lab took a live grant for expired, after a slow clock was put right

**How it showed.** `tallyline-lab soak --seed 9310017`, on a very busy machine: "device 332 accepted entry 9 at 10.855s, though its grant expired by 9.563s".

**Cause.** The check was wrong, and the device was right. Grants lived for 4 s. The device asked at 5.563 s, with a clock that was 19 years slow and no uptime.
The archive has that request in block 36, dated 7.707 s, so the ledger's grant ran until 11.707 s. The answer came at 8.505 s, and the clock was put right at 8.698 s.
A device then counts from the ledger's date, the only one that fits its clock. The check meant to allow for that, but took the ledger's date for the request's, to within a second.

**Fix.** The record keeps the expiry that each answer certifies. If the clock was slow at the request and has been set since the answer, the device may pay until that expiry,
and never for more than a lifetime from the answer. That is the one case in which the check allows more than it did. Every other bound, and the slack, are as they were.

**Tests.** `TestASlowClockThatIsPutRightMayPayUntilTheLedgersExpiryAndNoLonger` has two honest stories, which failed without the fix, and five late payments that must still be caught.
`TestAnAnswerIsRecordedWithWhatTheLedgerLeavesOfItsGrant` covers the record. `TestASlowClockThatIsPutRightAfterASlowRequestEndsItsGrantWithTheLedgers` shows that the device, which has not changed, stops just at the ledger's expiry.

**Cost.** A few bytes for each answer in the lab's record. An older record lacks them, and is judged as before.

**Second reader.** The change was read. The check allows more only to a clock that was slow at the request and set afterwards, and then only up to the ledger's own expiry, which is what the promise names.

**Second reader.** Later, its two honest stories failed with the change taken out, and `device-ignores-expiry` and `hardship-clock-put-right-revives` were still caught. The check was too lax in one case: it added a record's clock skew to the ledger's expiry, which has that in it already. No run sets a skew today. It now allows the greater of the two (`TestSkewDoesNotLetASlowClockPayPastTheLedgersExpiry`, which failed before).
With the sum put back, that test failed. Another reader found the greater of the two too strict in one case: [832](832-the-lab-cut-the-skew-from-a-slow-clocks-grant.md).
