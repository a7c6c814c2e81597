Status: fixed under version 4, but for what a device never told the committee

Found by: [the review of what businesses use](../review-of-business.md).

# 2423: A lost device's standing orders end

**How it showed.** A member replaced a lost phone, which paid the rent. The next rent was not paid, and on most paths nobody was told. A phone that was reported lost still showed a next day.

**Cause.** An order was known only to the device that paid it.

**Fix.** Each device lists its orders in its memo on the ledger, and the account's other devices offer them for review once it is lost. [The journal](../standing-orders.md#when-the-device-is-lost) has the design.

**What no design can fix.** An order can be added with no signal, and the device lost before it tells anybody. A device can also save a day's payment and lose signal before it hands that over. Its successor cannot tell that from a day that was never paid, and the ledger refuses no saved spend. [Bug 4358](4358-a-day-is-paid-twice-after-a-takeover.md) says what could still be tried.

**Tests.** The stories in `member/testdata/inherit.txt`, the tests in `member/inherit_test.go`, `TestALostDevicesStandingOrderIsOfferedHoweverItsSuccessorJoined` and `TestLong_AWalletOffersALostDevicesStandingOrderAndPaysItOnceItIsReviewed`.
