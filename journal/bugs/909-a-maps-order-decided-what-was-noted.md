Status: fixed

Found by: a run of the client's tests at e4696499.

# 909: A map's order decided on which receipts a bill's amount was noted

**How it showed.** `TestTheRestOfABillNeverPassesForTheWholeSaleThoughTheTillsDiskFills` failed in 23 runs of 150, since the write that it means to fail was not made. No wrong answer was seen.

**Cause.** The till found the most that had been asked, and noted it on the bill's receipts, in one pass over a map. A receipt that came before the one with the highest figure was not noted.
Until the fix of [292](292-a-busy-till-overlooks-an-earlier-payment.md) that pass was made twice, which made this rarer.

**Fix.** It finds the most first, and then notes it. The test is unchanged.

**Test.** That test passed 300 runs of 300 with the fix.

**Cost.** One more pass over the kept receipts.

**Tester.** A tester read the change and tried it at 7f668970. The unchanged test passed 60 runs of 60, and failed 4 of 60 with the fix taken out. On seven real nodes, eight bills were each paid in four parts and settled after an accepted loss: every sum was right, and each shop was paid once. A full disk and the wallet were not tried.
