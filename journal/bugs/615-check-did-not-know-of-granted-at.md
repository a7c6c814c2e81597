Status: fixed

Found by: the outside check, seed 8400018.

# 615: The check from outside could not find a typed payment in its payee's statement

**How it showed.** Seed 8400018 broke `paid_once` 16 times: real tills called receipts paid that the check did not find credited.

**The cause** was in the check. Since the fix of 390 a typed payment says when its grant was made. The check read that from statements, but left it out of the entry that it looked for.

**The fix.** It looks for the whole entry, and still demands exactly one credit. With that, the same record held.

**The test.** `TestATypedPaymentIsFoundInItsPayeesStatement` fails without the fix.

**Cost.** None.

**Second reader.** By reading, the check was wrong, and is now stricter: the `granted_at` that the till reports must be the history's too.
