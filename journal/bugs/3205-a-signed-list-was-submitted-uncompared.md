Status: fixed

Found by: a model that reviewed version 4.

# 3205: A signed list was submitted without being compared

**How it showed.** On a ledger of version 3, two copies of one short list were drafted under two references, and signed offline. One was imported. `order submit --namesakes` with no key then sent the other, and every member got a second account and balance. Nothing had to stall.

**Cause.** Lists are compared with a steward's key, and without one the comparison was passed over. Only version 4 refuses such a list by itself ([3002](3002-a-list-came-twice-while-one-copy-stalled.md)).

**Fix.** Before version 4, an order that brings balances is submitted only with `--key`.

**Test.** `TestUnderVersion3FurtherBooksAreNotSubmittedUncompared`, in `e2e`.
