Status: fixed

Found by: a tester, at e5629717.

# 4136: The ledger made a sale good with more than its payer had signed

**How it showed.** A sale of 10.00 was made good with 100.00 from its payer, and only 10.00 was recouped. An order with another amount for a sale that had been made good got `not_owed`, where the manual says `name_used`.

**Cause.** The ledger checked the payer's signature, and did not read the amount under it. The name of the order had the amount in it.

**Fix.** From version 5, more than the signed amount gets `not_owed`, and any other order for a claim that has been met gets `name_used`. The bytes of the name are unchanged, so orders of earlier versions are still told as repeats.

**Test.** The case "for no more than the payer signed, and once" in `internal/ledger/testdata/leavers.txt`.

**Cost.** None. An order with no signature, which only the cooperative can pay for a barred device, still has no amount to be held to.
