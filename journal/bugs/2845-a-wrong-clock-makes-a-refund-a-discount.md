Status: open

Found by: the model that fixed [2647](2647-a-receipt-revives-a-refunded-part.md).

# 2845: A wrong clock makes the refund of a part pass for a discount

**How it shows.** A till bills 10.00. A part of 9.00 is paid, and another of the shop's devices pays it back. Before the till hears of that, it takes a receipt for 1.00 from a payer whose clock is a minute slow. The bill ends as `confirmed`, with a `refunded` of 9.00. If the clocks err the other way, the till asks again for a discount.

**Cause.** A refund before the last part must be paid again, and one after it is a discount. Only the two devices' dates say which came first.

**Why we know of no fix.** The refund and the last part are signed on devices that have not heard from each other. A slow payer who pays after the refund signs the same bytes as a right one who pays before it, and the ledger may confirm them in either order. So the till must judge both alike. The ledger's order was tried, and is wrong whenever either device syncs late.
The till could count every such refund as the return of a part. It would then never call this bill paid, but would ask again for each true discount that was given before the last payer synced, with every clock right.

**Test.** `TestAPartThatWasPaidBackDoesNotCountThoughTheLastPayersClockIsSlow`, which is expected to fail.
