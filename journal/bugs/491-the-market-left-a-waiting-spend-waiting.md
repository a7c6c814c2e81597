Status: fixed

Found by: the lab's market, seeds 9410007 and 9410036.

# 491: The market closed without letting a copy's waiting spend through

**How it showed.** Two of 40 new markets, seeds 9410007 and 9410036, broke `receipts_settle`: a till still waited for a receipt that was not in the history.

**Cause.** The test was wrong. In both, the payer was one of the market's cheats. Its copy paid the till, and the original, whose log lacked that spend, gave the grant back.
The archives show the till's hand-in answered `no_credit`, and the amount as `owed`. One account was closed and the other paused, and both stayed so to the end.
By the rule of [309](309-retired-key-draws-what-it-gave-back.md) such a spend waits until it is honoured, and by that of [420](420-late-spend-never-paid.md) until there is credit. The stories see to that at their end, and the market did not.

**Fix.** At the close, if a device that was copied owes something, its member honours that, but only if the device is lost or capped, or the account paused or suspended. The steward raises the limit, and reopens a closed account for that,
only if the free credit falls short. Then the tills settle once more. The judge is unchanged, so the till must still be paid.

**Tests.** `TestTheMarketLetsAWaitingSpendThroughWithNoMoreOrdersThanItNeeds`, of which six cases fail at 30f4fbb, and `TestTheMarketDoesNotHelpAWaitingSpendOfADeviceThatItNeverCopied`.
Both seeds then held, but neither had such a spend again: it depends on timing. So markets were also run with every cheat made to give its grant back. They had such spends, and held.

**Tests whose demands changed.** `tallyline-lab market`, and the tests that run one, as above.

**Cost.** None. The ledger and the devices are as they were, so such a payee still depends on the payer or the stewards.

**Second reader.** The change was read. The judge is as it was. The market now gives the orders that money.md asks for, only for a device that it copied itself and that owes, and the till must then be paid. What the payee meets until then is now in the README, under 423.

**Second reader.** Later, six cases of its test failed with the change taken out. The market does not check that a grant was given back, but the ledger cannot tell a copied device from any other, and a spend that waits wrongly on one that was never copied still fails it. `market-late-receipt-refused`, `market-closed-keeps-its-limit` and `market-dues-after-closing` were still caught.
