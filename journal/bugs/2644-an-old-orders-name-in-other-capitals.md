Status: fixed

Found by: a model that read the argument of [2422](2422-a-long-old-name-in-scattered-capitals.md).

# 2644: A standing order's short name from version 2 is not known in other capitals

**How it showed.** In a unit test, version 2 had paid a day of the order `sIxTEeN-lETTeRS-Ab`. The device did not know that day as paid under the same name in lower case, though it promises that for 16 letters. An order that was added again with `--anyway` would have paid the day again.

**Cause.** The name of an order's payment starts with a word of the device's own. Its eight letters were tried in every case too, and used up the search.

**Fix.** That word is left as it is. This costs nothing.

**Test.** `TestAStandingOrdersNameThatVersionTwoStoredIsKnownInAnyCase`.
