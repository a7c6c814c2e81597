Status: fixed

Found by: a model that tested the clients, and one that checked a record of clients' requests.

# 2017: A full refund under the name of a partial one succeeds, and pays nothing

**How it showed.** After a refund of 0.50, a refund of all under the same name was `repeated`. And of two equal refunds at once, one failed with `over_refund`, and advised paying more.

**Cause.** A missing amount was taken to be the earlier one. The name was looked up before what was left, so another program could pay in between.

**Fix.** A refund of all fails with `name_used` if the earlier one left some. The name is looked up last.

**Cost.** The name now keeps whether its refund was of all, since the original may leave the device's window. Version 2 did not keep that. So once the original has left, one of its refunds is repeated only if it is given its amount.

**Tests.** `TestEqualRefundsAtOnceBothGetTheOneAnswer`, and the transcripts "The name of a part's refund is not that of a whole one" and "The name of a refund says whether it was of all, even once the payment has left the window".
