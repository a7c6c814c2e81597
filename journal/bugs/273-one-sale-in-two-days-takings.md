Status: fixed

Found by: the model that tested the clients, at c0794c05.

# 273: One sale was in two days' takings, if its payer's clock was ahead

**How it showed.** A payer whose date was past the till's midnight paid, and both synced before the till scanned the receipt. Both days then listed the sale.

**Cause.** The statement's line was dated by its confirmation, and the kept receipt by its payer. Each day's list dropped one of them before looking for duplicates.

**Fix.** A receipt takes the date that its line was given.

**Test.** `TestASaleWhosePayersDateIsAheadIsInOneDaysTakings`.

**Cost.** None. The till still doubts such a receipt, as it does any that is in its statement with a date more than ten minutes off.

**Tester.** In Chromium, a sale from a payer whose clock was an hour ahead was in one day's takings, the right one, and the test fails without the fix. The case with right clocks, a sale confirmed over two grant lifetimes late, is now in one day too, but that is the day of its confirmation, and the day on which the till took it says "No sales" ([278](278-an-export-with-a-hole.md)). The page does not mention that case, and the wallet's guide still says that a sale belongs to the day on which the till took it.
