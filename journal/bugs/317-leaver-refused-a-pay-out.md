Status: fixed

# 317: A leaver who gave back five grants is refused a pay-out

**How it showed.** A closed account showed 500.00 free, and a pay-out of that got `no_funds`.

**Cause.** The ledger withheld the fifth grant that was given back, to bound what a cheat could show a till. That bound did not hold ([406](406-one-till-shown-twenty-limits.md)).

**Fix.** The till now keeps the bound, and the ledger withholds credit only for spends that wait.

**Tests.** `TestALeaverWhoGaveBackFiveGrantsIsPaidOutInFull`.

**Cost.** None.

**Second reader.** Read only: what is still withheld is for waiting spends, and the market's check of dues has lost an excuse, so it is stricter.
