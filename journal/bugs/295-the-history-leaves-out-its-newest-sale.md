Status: fixed

Found by: the model that tested the clients, at 820dc5dc.

# 295: The history left out its newest sale

**How it showed.** Bob paid a shop 220 times with no signal. Ada then paid 88.00, which the till noticed, and then Bob synced. Neither the first screen nor the history listed the 88.00, until more had twice been asked for.

**Cause.** The wallet stopped reading pages once it had enough lines. Pages are in the order of confirmation, but the list is in that of the payments' dates.

**Fix.** With enough lines in hand, it still reads each page that may have one later than the last of them. The history goes by the latest date of any kind on the page, so it also finds a payment whose payer's date was corrected.
The first screen, which is worked out after every change, goes by when the page's last payment was made, which each page now notes.

**What failed on the way.** The first try dated no payment later than its block. On real nodes the first screen still lacked the sale, since a block's time may be stale.

**Tests.** `TestTheNewestSaleIsListedFirstThoughOlderOnesWereConfirmedAfterIt`, `TestTheNewestSaleIsListedFirstThoughItsBlockHadAStaleTime`.

**Cost.** The history's screen reads all that was confirmed since its last row was made, which after a large batch is the whole batch.
The first screen does not, so its few recent payments can still leave out one from a payer whose clock was slow, if 200 others were confirmed after it. The history has it in its place. That is [883](883-the-first-screen-omits-a-slow-payer.md).
The first screen does read most of a batch from many payers ([885](885-a-till-is-slow-after-an-outage.md)), and the history also reads each page with a payment that is dated ahead ([884](884-dates-ahead-slow-a-till.md)).

**Tester.** At 5ceb95e7, on seven real nodes, the newest sale was on the first screen and at the top of the history after 20 and after 220 older payments were confirmed. The tests fail with the fix taken out, and with the history's part or the allowance for a stale block taken out alone. The first screen does read a large batch if it comes from many payers: after 100 devices brought a day's 20,000 payments, working it out took 0.9 to 1.5 s against under 0.1 s before the fix, and showing a request 1.4 to 2.1 s against 0.2 s. With one line in 200 dated a year ahead, the history's first rows took 0.9 to 1.5 s against 0.04 s.
