Status: fixed

Found by: a tester, at e5629717.

# 4314: A note was taken for a request's reference

**How it showed.** A payment with the note `till-9-float` was doubted by the payee's only till, which could not refund it. The note was missing from the exports. A note that ended in ` @till2` lost that end.

**Cause.** A member's note and a request's reference share one field, and nothing kept them apart.

**Fix.** A new payment, batch or standing order is refused if its note would name a till without having the form of a real reference. The first draft refused real references too, but scripts pay bills by giving those. A payment that an earlier release made under the same id still gets its answer. Escaping the note would have changed what the payee sees, and reading references more narrowly would have changed what a block does.

**Test.** `TestANoteThatWouldNameATillIsRefusedUnlessItWasPaidBefore`, in `member`, and `TestANoteThatWouldNameATillIsRefusedAsItIsTyped`, in `web/internal/wallet`.

**Cost.** Such a note must be written another way. A note that ends in ` @till2`, or whose last word after `till-2-` has just twelve letters and digits, has the form of a real reference, and is still read as one. Payments and standing orders that already have one are read and paid as before.
