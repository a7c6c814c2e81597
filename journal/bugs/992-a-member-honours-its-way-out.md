Status: fixed

Found by: the model that attacked the fix of 907, at ea04d91a.

# 992: A suspended member could spend its whole limit by honouring a forged spend

**How it showed.** On a ledger that had ever accepted a loss, it reported its own device lost, sent a sync that claimed a lost grant, and honoured that with its recovery key. No limit was passed.

**Cause.** The fix of [907](907-reported-lost-after-a-loss.md) let anyone who may honour go beyond the grants that the ledger knows.

**Fix.** Only the stewards may.

**Tests.** `TestOnlyTheStewardsHonourBeyondAKnownGrantAndNeverForABarredDevice`.

**Cost.** For such a payment a member must ask the stewards.

**Tester.** The finder's script was run again on seven nodes after an accepted loss. The member's honour was `not_owed`, and nothing was paid, for a suspended account, a device added while suspended, a closed account and an amount beyond the limit. In the cases of 907 and 873 the member is now refused too, and the stewards' honour paid the shop in all four; the command's help still shows only the recovery key in its usage line. The test fails with the check of the stewards taken out.
