Status: fixed

Found by: a model that tested the clients.

# 2656: The upgrade calls a bill `refunded` although it keeps a part

**How it showed.** Under 2.0.0 a bill of 10.00 got 6.00 and then 10.00, and the 10.00 was paid back. After the upgrade it was `refunded`.

**Cause.** Only a new refund was marked as one that leaves a part standing.

**Fix.** The upgrade marks the old ones too, so that bill is `partial`.

**Cost.** None.

**Test.** `TestABillOfVersionTwoThatKeepsAPartIsNotCalledRefunded`.
