Status: open

# 386: `device honour` can count twice

**How it shows.** A member honours 400.00 of a lost device's payments, and gets no answer. The payee is paid. A thief with the device's key hands in another 400.00. The member runs the command again, and the thief's payment is honoured too.
It is bounded by the amount, and by the grant that the device gave back.

**Cause.** The order says how much more may be paid, and has no name. The ledger cannot tell a second try from a wish to pay a second payee.

**Why it is not fixed.** Naming it by its amount would call a second, equal one done and leave its payee unpaid, as in [384](384-an-equal-write-off-is-called-done.md). Naming it by the log's tip fails, since a second try reads the new tip.
The member must name the payment, which changes the order and every place that gives it. That has not been tried. The command no longer says that running it again is safe.

**Test.** `TestHonouringAgainDoesNotPayAThiefsSpend`, which is expected to fail.
