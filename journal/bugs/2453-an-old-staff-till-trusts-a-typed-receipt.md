Status: open

Found by: a model that tested the fix of [2203](2203-a-staff-till-reads-incoming-wages.md), with the real programs.

# 2453: An old till for staff calls a refunded typed receipt good

A till for staff runs release 1.0.0 or 2.0.0, and is its account's oldest device in use. Under version 3 of the rules, it calls good a typed payment that has been refunded or is old, even after a sync.

**Cause.** It knows of those only from its statement, which no longer has typed payments. This release doubts such receipts instead, but nothing can change what an old program does.
Showing typed payments to such a till would bring back the leak of wages for every member who has replaced her phone since she added the till.

**Test.** `TestAStaffTillThatTakesTypedPaymentsIsToldOfTheirRefunds`, which is expected to fail. It shows the nodes' side, and runs no old program.
