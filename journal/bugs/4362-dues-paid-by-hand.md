Status: open

Found by: a tester, at e5629717.

# 4362: Dues that are paid by hand are charged again

**How it showed.** A member in arrears paid the cooperative 5.00 by hand, stayed in arrears, and was charged 5.00 again once there was free credit.

**Cause.** The ledger takes dues only from free credit. A spend to the cooperative's account is a payment like any other, and leaves what is owed as it was.

**What is left to try.** Have a spend to the cooperative settle the dues that are owed first, which needs a new version of the rules. Until then, a device that knows of arrears could refuse that payment before it is made. No fix has been tried yet.

**Test.** `TestDuesThatWerePaidByHandAreNotChargedAgain`, which is expected to fail.
