Status: open

Found by: a tester, at e5629717.

# 4356: A standing order pays a period that was paid by hand

**How it showed.** An order for 45.00 was overdue for want of credit. The member paid it by hand, with the same payee, amount and note. Once the credit was free, the order paid that period too, and asked nobody.

**Cause.** An order looks for a like payment only before its first payment, or just after a takeover. Before its first, it passes over the device's own payments, since `standing add` has looked at those.

**What is left to try.** Let each instalment name its order and its period, and pay it as a request is paid. An instalment that is late should wait with `seems_repeated` if the account has made a like payment since it fell due. No fix has been tried yet.

**Test.** `TestRentThatWasPaidByHandIsNotPaidAgainByItsOrder`, which is expected to fail.
