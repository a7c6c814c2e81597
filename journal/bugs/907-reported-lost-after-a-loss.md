Status: fixed

Found by: the model that attacked the fix of 905, at 33752362.

# 907: A device that was reported lost after a loss could never pay what it had paid from a lost grant

**How it showed.** A phone won a grant and paid 70.00, in blocks that were lost. Its member then reported it lost. The till said to honour the payment, and `device honour` was refused as `not_owed`, though the account had 490.00 free.

**Cause.** A lost device cannot win a grant back, and an honour covered only a grant that the ledger knew.

**Fix.** Once a loss has been accepted, the stewards can honour a lost device's waiting spends whatever grant the ledger knows. They are paid only from what the account has free, as ever.

**Tests.** `TestWhatALostPhonePaidFromALostGrantCanBeHonouredWithinTheLimit`.

**Cost.** A rule of the ledger changed in place. It is for the stewards to make sure that what waits is what the payees hold.

**What failed on the way.** At first a member could do it too ([992](992-a-member-honours-its-way-out.md)), and so could anyone for a barred device ([993](993-an-honour-pays-the-thief.md)).

**Tester.** On the real programs the first case now pays the shop once it is honoured, and the test fails with the fix taken out. A forged spend was paid neither without an honour, nor beyond the limit, nor from a closed account with nothing in it. But the change let a suspended member honour a forged spend of its whole limit, on an account that was opened after the loss (bug 992), and let a thief who signs another payment with the same number and amount take the honour that was meant for the shop (bug 993). So the cost on this page is understated: it leaves out suspensions, and asking the payees does not keep the money from a thief.
