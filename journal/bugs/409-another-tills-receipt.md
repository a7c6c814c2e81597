Status: fixed

Found by: the review of 13a9591.

# 409: Another till's receipt was stored as good, and an old one was reported as a second payment

**How it showed.** A receipt that was shown as pending was listed as saved, and could be refunded. One that another till had settled days before came out of the next sync as paid, with no reservation.

**Cause.** The client decided whose receipt it was after the device had stored it. Confirmation cleared every doubt.

**Fix.** The device decides, and stores with the receipt that it may be a repeat. Such a receipt keeps `why: wrong_till` when it is confirmed, whatever other doubt it had, and `sync` leaves it out of its total.

**Tests.** `TestAReceiptThatBelongsToAnotherTillStaysPending`, `TestAnOldReceiptThatIsShownAtAnotherTillIsNotReportedAsASecondPayment`, `TestAnExpiredReceiptOfAnotherTillIsNotReportedAsASecondPayment`.

**Cost.** A stored receipt has one more byte. A script that adds up `receipts_paid` must leave out those with a `why`.

**Second reader.** Without the reason that is kept at confirmation, both tests of a second report fail as stated. Reading found nothing more.
