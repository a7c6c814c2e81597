Status: fixed

Found by: the review of 13a9591.

# 311: A shop that was made good loses that to the fork's other side

**How it showed.** A copied device showed one shop sales of 20.00 and 70.00 under one number. The stewards made the second good, the first was then confirmed and recouped, and the shop had 70.00 of 90.00.

**Cause.** The order named only the number.

**Fix.** `make_good` can name the entry's hash, and a barred device's spend is then recouped only if it is that entry. A till shows the hash in a *claim number*, with two check digits.
The command line and the console demand it where it matters: the device is barred, and its log has not reached that number. For a device that is not barred the hash counts for nothing, so a false one cannot get a waiting spend paid twice.

**Tests.** `TestOnlyTheSaleThatWasMadeGoodIsRecouped`. The review's test gave only the number, which is now refused; this one gives the claim number, and adds a sale of equal amount and the very same sale.

**Cost.** The stewards copy 34 more characters in that case. The order's and the checkpoint's formats.

**Second reader.** Its test fails if the hash is ignored. A payee who gives a false claim number for a barred device is not recouped, but the stewards already take its word for such a sale.
