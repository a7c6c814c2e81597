Status: fixed

Found by: the outside check of the upgrade.

# 2432: An order that bounced under version 2 counts as paid after the upgrade

**How it showed.** Release 2.0.0 paid a standing order to a number that no member had. After the upgrade, the order had nothing due and no `why`.

**Cause.** That release did not keep which payments were an order's, so the fix of [2014](2014-a-bounced-order-counts-as-paid.md) could not follow them.

**Fix.** The upgrade finds each day's payment by its name. A day that bounced is unpaid, and the order waits for its member.

**Cost.** The upgrade makes one look-up for each day that an order has paid.

**Test.** `TestAnOrdersPaymentThatVersionTwoMadeIsFollowedIfItBounces`.
