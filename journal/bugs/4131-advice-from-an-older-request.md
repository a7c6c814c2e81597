Status: fixed

Found by: a tester, at e5629717.

# 4131: A delayed request was advised to give back a newer refill

**How it showed.** A farm's second parcel won 1224.00. Its first was then delivered, and the reply cut the grant to 334.69.

**Cause.** The ledger worked out `keep` for the present grant from the older request's peak.

**Fix.** From version 5, only the highest request gets advice from the policy. Every other standing has just what the cap and the limit allow, which does not depend on any request. So a device that is paused or only reports hears of those too. A lost device does not, since that would tell its thief the balance.

**Test.** `TestAnOlderRequestGetsNoAdviceOnALaterGrantButWhatTheLimitNeeds`.

**Cost.** A standing reads the device's cap and its account's row once more.
