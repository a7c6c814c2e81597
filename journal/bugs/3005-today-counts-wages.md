Status: fixed

Found by: a model that tested the product.

# 3005: *Today* counts wages, and is late at midnight

**How it showed.** The owner's *Today* counted wages as a sale, and so differed from the staff till's. A sale at 00:00 could go to the day before, and an open *Today* kept yesterday's figure.

**Cause.** Every payment in was a sale. A payer's date stood if it was within ten minutes of the till's. The screen was drawn again only after a change to the wallet.

**Fix.** A sale is a payment that answers a request, or whose receipt the device was shown, as on a till for staff. The refund of any other payment is left out too, and an older table makes its totals afresh once. A payer's date stands only within the till's own quarter of an hour. The screen looks at the date each second.

**Tests.** `TestTheOwnersTakingsLeaveOutWagesAsTheStaffTillsDo`, `TestTotalsInWhichAnEarlierReleaseCountedWagesAreMadeAfresh`, `TestASaleJustAfterMidnightIsThatDaysThoughThePayersClockIsALittleSlow` and `TestLong_ThePadsTakingsAreTodays`.
