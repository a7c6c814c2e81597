Status: open

Found by: [the review of what businesses use](../review-of-business.md).

# 2423: A lost device's standing orders end

**How it shows.** A member replaces a lost phone, which paid the rent. The next rent is not paid. The member is told that any orders have ended, but not which.

**Cause.** An order is known only to the device that pays it.

**Why we know of no fix.** An order can be added with no signal, and the device lost before it tells anybody, so no design keeps them all.

| Way | Why not |
|---|---|
| The new device infers orders from the statement | A payment does not say whether it is an order's, nor whether that was then cancelled. A guess would pay money that nobody ordered. |
| The ledger keeps orders | That would save most of them, but is a new kind of record under new rules. A lost device that is still in use could also have saved a day that its successor pays again. |

**Test.** `TestAStandingOrderOutlivesItsLostDevice`, which is expected to fail.

**Second reader.** The argument proves no fix only for an order whose device is lost before its next sync. The usual case, an order that has run for months, could be fixed by keeping orders in the ledger, which is a new feature and has not been tried. Nothing smaller was found: marking an order's payments would change the note that payees match on, and would not say how often it is due or that it was cancelled. A member who adds a new phone and never reports the old one is told nothing, since the old one may still be paying.
