Status: fixed

Found by: a tester, at e5629717.

# 4161: A pledge for a part of a bill kept another device from paying the rest

**How it showed.** A phone pledged, paid 4.00 of 10.00 and lost its signal. The tablet was refused the till's own request for the other 6.00, with `pledged`.

**Cause.** A pledge named only the bill.

**Fix.** From version 5 of the rules, the device says what it takes to be due and how much of that it pays. The ledger lets another device pledge what is left. Under version 4 the member must still say to pay anyway.

**Test.** `TestAPartThatIsPledgedAndNotHandedOverLeavesTheRestFree`, in `member`.
