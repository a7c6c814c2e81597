# What a refund means

## The problem

A refund of a part is either a return, which must be paid again, or a discount. The till guessed which from two devices' clocks, the ledger's order, and the order in which it had heard of things. Each fix added a case, and a bill of 10.00 could still be `confirmed` with 1.00 kept ([2845](bugs/2845-a-wrong-clock-makes-a-refund-a-discount.md)).

## The options

We judged these against the transcripts of refunds and bills, or by reasoning where the table says so.

| Way | Result |
|---|---|
| Only the seller's own word makes a discount | Not built. A shop's program that refunds some of a paid bill, as the manual allowed, would open that bill again. |
| The refund says so, on the seller's word or because its device knows that the bill is paid | Chosen. Two transcripts changed, both of a discount from a device that had not heard of the last part. They now say `discount`. |
| Put the mark in the entry's extension, beside "of a sale" | Not built. A new field needs version 4, and a ledger on version 3 must have the fix. Tills of release 3 also know the reference already. |
| Mark every refund of a paid bill, even of its excess | Not built. A bill of 10.00 that is paid as 6.00, 4.00 and 6.00 would count as undone after refunds of the excess and of 4.00. So a refund that leaves the parts enough has no such mark. |

A payment of the whole bill needs no mark, since whoever refunds it knows that the bill was paid. That also reads earlier releases' refunds rightly.

## What is stored

Earlier releases put no mark on a till's refund of its own bill, and stored their verdict instead. That amount is kept with the payment as `agreed`, and is never worked out again. The row's form is unchanged, so there is no migration to cut off.

## What still depends on order

A `refunded` bill stays so when a stray part comes later, as the manual promises. That never makes a bill count as paid.
Lines behind a gap are still held back, since a later part could otherwise be counted before an earlier refund is read.
