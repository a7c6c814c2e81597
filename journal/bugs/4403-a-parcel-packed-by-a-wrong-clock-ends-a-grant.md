Status: fixed

Found by: a tester, at 0442c302.

# 4403: Packing a parcel while the clock was ahead ended a live grant

**How it showed.** A phone restarted with its clock 30 days ahead, and its member packed a parcel. With the clock put right it could pay 0.00 of 765.00.

**Cause.** A parcel gave back any grant that seemed to have expired, which cannot be undone.

**Fix.** It now does so only if the uptime or a certified time shows that the grant has expired.

**Test.** `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`, now has a copy of the phone pack by a wrong clock. `TestOneDeliveryDoesWhatOneSyncDoesOrSaysWhatIsLeft` demanded one trip of a device with no uptime, which cannot tell that case from this one. It now demands one trip with an uptime, and at most two without.

**Cost.** A device with only its date to go by needs a second parcel to replace an expired grant that the ledger will not renew. The first reply says so.
