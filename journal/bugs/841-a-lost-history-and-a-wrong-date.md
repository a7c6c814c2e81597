Status: fixed

Found by: the model that tested the clients, as a lead.

# 841: with its history deleted, a device paid a request again if a clock was wrong or the request had no date

**How it showed.** A device paid a request, and made so many more payments that this one left its log. Its history was then deleted, and it paid the request again.
It took a payer's clock that was half an hour slow, a payee's that had jumped half an hour ahead, or a request with no `at`.

**Cause.** A device that lacks its history refused only a request that was older than the last entry to have left its log. That compared two clocks, and passed over a request with no date.

**Fix.** The device keeps the latest date of any single request that it has paid. While its history is not whole, it also refuses a request that is no later than that, or has no date. No clock comes into this.

**Tests.** `TestADeviceWhoseHistoryIsLostPaysNoRequestAgainWhateverItsDate`.

**Cost.** The record has a new kind of part, of under ten bytes, which an older build refuses. It is written with a payment of a request, and takes no further write.
Until its history is whole again, a device refuses with `history_lacks` a new request that has no date, or that was made in the same minute as one that it has paid.
If it once paid a request that was dated far ahead, it refuses every single request for that time. It still pays an account's number and a standing request.

**What failed on the way.** The first fix went by the certified time of the last sync. That mends a slow payer, but not a payee who is ahead.

**Tester.** On seven real nodes, the command line paid four requests: dated rightly, an hour ahead, as far ahead as can be written, and not at all. After 420 more payments, each was refused with `history_lacks` when the history or one page of it was deleted, and with `already_paid` after a sync; a new request was then paid. A wrong clock on the payer was tried only by the test, whose three cases fail with the fix taken out.
