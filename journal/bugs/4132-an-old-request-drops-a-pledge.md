Status: fixed

Found by: a tester, at e5629717.

# 4132: A request that was older than a pledge ended it

**How it showed.** A phone packed a parcel, and later pledged a bill, paid it and lost signal. The parcel was delivered, the pledge was dropped, and a laptop paid the bill again.

**Cause.** The ledger took any new request as proof that the device had handed over all that it had paid. It went by when the request arrived, and not by when it was signed. A pledge also ended after a grant's lifetime, with no word from its device at all.

**Fix.** From version 5, a pledge states the number of its device's next request, and only a request from that number on ends it. A pledge with no number, as an earlier release makes, ends once its device has heard an answer that the ledger gave after it. Time ends only the pledge of a lost or barred device.

**Tests.** `TestAPledgeEndsOnlyOnProofThatItsDeviceHasSpokenSince` and `TestAPledgeWithNoNumberEndsOnceItsDeviceHasHeardALaterAnswer`.

**Cost.** An earlier release needs two syncs to free a bill that it pledged and did not pay. A bill whose device never returns stays pledged until the member pays it anyway, or reports the device lost.
