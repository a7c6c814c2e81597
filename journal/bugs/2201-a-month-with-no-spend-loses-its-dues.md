Status: fixed

Found by: a model that tested the operator's tools, and another that tested the core.

# 2201: A month with no spend loses its dues from the report

The stewards charged dues and paid out in a month in which no member paid another. Once the month turned, `report trade` no longer had it. Balances and statements were right.

**Cause.** The ledger kept a month's totals only if it had a spend.

**Fix.** From version 3 it keeps a month that has any total. The totals are in checkpoints, so version 2 cannot change, and a month that it has dropped stays out of the report. The export has its lines.

**Test.** `TestFromVersion3AMonthWithNoSpendKeepsItsDues`.
