Status: open

Found by: a review of the fix of [2801](2801-another-sale-behind-a-gap-is-recouped.md), with a transcript.

# 3301: A sale that was made good with no signature is recouped from another sale

**How it shows.** A copied phone pays 10.00 at each of two tills under one number, behind a gap, and is reported lost. The stewards make one sale good from the payer, by a receipt number with no signature. The gap is then filled, and the other sale is confirmed.
The ledger takes the first 10.00 back, so the shop has the money of one sale. The first till opens its bill again and says `forked`, and the stewards can pay it with `cooperative pay`.

**Who meets it.** Any ledger under version 3 of the rules. Under version 4, it takes a number that was noted from an earlier release, or was cut short.

**Cause.** With no signature, the ledger cannot tell a true hash from one that the payee has made up to be paid twice.

**Why it is open.** Version 4 could refuse such an order, but that would strand the numbers that have no signature.

**Test.** `TestASaleThatWasMadeGoodWithNoSignatureIsNotRecoupedFromAnother`, in `member`, which is expected to fail.
