Status: fixed

Found by: the outside check, seed 8400001.

# 614: The check from outside doctored a payment that was not in the history

**How it showed.** Seed 8400001 broke no promise, but ended with status 2: "MISSED: a real device's payment to another payee".

**The cause** was in the check. A long record is cut short before it is doctored, and its history at height 2,048 in this run. The last real payment before the cut was confirmed only at 2,200, so there was nothing to hold the doctored payee against.

**The fix.** The doctoring takes the last real payment that the history has. It must still be caught.

**The test.** The same record was judged again, and it was caught. `TestOnlyAConfirmedPaymentIsDoctored` fails without the fix.

**Cost.** None.

**Second reader.** By reading, the check was wrong: it doctored what the cut record could not contradict. Only the choice of payment changed, and no demand on the system.
