Status: fixed

Found by: the review of 13a9591.

# 317: A leaver who gave back five grants is refused a pay-out

**How it showed.** A closed account showed 500.00 free, and a pay-out of that got `no_funds`.

**Cause.** The ledger withheld the fifth grant that was given back, to bound what a cheat could show a till. That bound did not hold ([406](406-one-till-shown-twenty-limits.md)).

**Fix.** The till now keeps the bound, and the ledger withholds credit only for spends that wait.

**Tests.** `TestALeaverWhoGaveBackFiveGrantsIsPaidOutInFull`.

**Cost.** None.

**Second reader.** The market's check of dues has lost an excuse, so it is stricter. With the fifth grant withheld again, the test failed with `no_funds`.
A spend from a given-back grant that came after the pay-out waited, and did not overdraw the account. One that waited before it kept its money back, unless its device was lost and it was not honoured; a pay-out of all that is shown as free is then refused, as it should be.
