Status: fixed

Found by: the review of 13a9591.

# 416: Both sides of a fork beyond a gap bar nobody

**How it showed.** A till held two receipts with one number, each over 500 entries past the grant. Both got `gap` at every sync.

**Cause.** The till only handed them in one by one.

**Fix.** On `gap` it sends the two as an accusation, which needs no earlier entry.

**Tests.** `TestAPayeeWithBothSidesOfAForkBeyondAGapHasThePayerBarred`.

**Cost.** One more command, for a cheat's receipt.

**Second reader.** Its test fails without the accusation. By reading, the till keeps the rival until the payer is barred, whatever becomes of the accusation.
