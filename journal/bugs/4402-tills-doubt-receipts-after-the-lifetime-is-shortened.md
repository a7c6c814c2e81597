Status: fixed under version 5

Found by: a tester, at 0442c302.

# 4402: Tills doubted honest receipts after the lifetime was shortened

**How it showed.** The lifetime went from 600 s to 10 s. A device that then synced went on paying for the 600 s, and after 10 s tills answered `receipt_expired`.

**Cause.** The device and the ledger both kept the earlier grant's later end, but the standing that receipts show gave the renewal's.

**Fix.** From version 5 of the rules, a standing gives the end that the ledger keeps. It stays as it was under earlier rules, where a standing cannot change.

**Test.** `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`, now checks that no grant outlasts what its receipts show. `TestTillsCallReceiptsGoodUntilAGrantEnds` has the case itself.

**Cost.** Until that end, such a standing does not show when its grant was won, and the time of its answer counts instead. So a till that takes only young grants may take one that is older than it seems. If a parcel of such a grant is replayed after an hour, an earlier release may refuse the reply, which then has no news.
