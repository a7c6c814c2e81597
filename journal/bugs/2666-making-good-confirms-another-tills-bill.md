Status: fixed

Found by: a model that tested the core.

# 2666: Making good one sale confirmed another till's unpaid bill

**How it showed.** A cheat used one number at two tills of a shop, for 40.00 and 30.00. The stewards made good the 40.00, and both bills became `confirmed`.

**Cause.** The statement's line has only the number, and each till took it for its own sale.

**Fix.** If the account has other devices, such a line counts for a sale only once the till has handed its receipt in and has found the payer not barred. A payer who used the number twice is barred by then.
Comparing the amounts would not do, since a cheat can pay the same amount twice, and the stewards can make good a part.

**Cost.** In an account with several devices, a barred payer's sale stays refused or waiting although it was made good, and the seller must cancel its bill. While it waits, the takings count it as waiting, beside the money that made it good. A line that named the very sale would avoid that, but takes a change of the rules.

**Tests.** "Making good one till's sale pays no other till's bill under that number" and "An honest payer's sale that is made good pays its bill, though the shop has two tills", in `member/testdata/losses.txt`, which `TestTranscripts` plays.
