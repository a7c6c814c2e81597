Status: fixed

Found by: the model that fixed [2666](2666-making-good-confirms-another-tills-bill.md), by reading.

# 2800: `payments` printed a wrong receipt number for a payment with a long note

**How it showed.** The number had the hash of no real entry. If a barred payer's sale was made good by it, and was then confirmed after all, nothing would be recouped, and the payee would be paid twice.

**Cause.** The command spells a long note out in the entry's reference, and took the hash afterwards.

**Fix.** The table of sales takes the hash of the entry as it was signed, and the command and the wallet both show that.

**Cost.** One more hash for each receipt that is read from the table.

**Test.** `TestTheReceiptNumberThatATillPrintsNamesItsSaleAndIsNeededForSeveralTills`.
