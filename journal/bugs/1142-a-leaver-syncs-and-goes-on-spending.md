Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1142: A leaver syncs, and goes on spending

**How it shows.** A closed account's phone synced, and then spent 250.00 more. Another closed account's 8.00 could not be paid out, since its device still carried it. No report listed a closed debtor.

**Cause.** The ledger called back only a closed account's expired grant. A live one got `suspended`, with no advice to give anything back.

**Fix.** Under version 2 of the rules a live one gets `held` too, on which released devices surrender already. The order shows the debt and what can still be paid, and the report `closed` lists what is not settled.

**Test.** `TestALeaversDeviceGivesItsGrantBackInItsNextSync` and `TestALeaverPaysNothingAfterItsNextSyncAndIsReportedUntilSettled`.
