Status: fixed

Found by: a tester, at 0442c302.

# 4401: Credit that a reply cut was never freed if the next parcel was always packed first

**How it showed.** After six trips a phone could pay 315.70, the ledger set 765.00 aside for it, and the account's laptop could not fetch 300.00.

**Cause.** A release was about the answered requests only. The parcel in between had renewed the grant by the time that it arrived, so it did nothing.

**Fix.** Advice remembers the parcels that were away when it came, if they can renew what it cuts. The next parcel's release is about those too.

**Test.** `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`, now ends each seed with six such trips.

**Cost.** The parcel in between brings no refill above what was advised.
