Status: fixed

Found by: a tester, at e5629717.

# 4195: The stewards' programs make good more than the sale, and do not know a repeat

**How it showed.** A sale of 10.00 was made good with 100.00 from its payer, and nothing refused or warned. Once a spend that was made good had been confirmed, the same command failed with `not_owed`, and advised paying again.

**Cause.** Nothing compared the amount with the signed entry in the order. The program judged the claim by the history before it had asked whether the order was done.

**Fix.** Drafting, signing, proposing and submitting all refuse an amount above the signed one, under any rules. The check of a claim first asks the ledger for its verdict, so a repeat passes, and another amount gets `name_used`, or a warning in a draft. Version 5 of the rules holds the ledger to both.

**Tests.** `TestAStewardsProgramHoldsAClaimToItsSaleAndItsName`, in `member`.

**Cost.** One more query for each claim.
