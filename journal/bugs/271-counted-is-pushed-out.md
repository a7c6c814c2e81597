Status: fixed

Found by: the model that tested the clients, at c0794c05.

# 271: A customer could make the wallet's till call one payment good twice

**How it showed.** A till with signal noticed a payment of 50.00, and called it good. The customer paid a second bill of 2.00 in 200 parts,
and then showed the first payment's receipt, which was called good again.

**Cause.** The wallet kept the ids of the last 200 payments that it had noticed, and the customer chose how many those were.

**Fix.** That list is no longer used. `Wallet.Counted` calls `Device.Count`, which keeps one run for each payer and bill until its receipts have expired.
The page now shows the verdict only once that is saved. Before, a failed write or a closed tab left a sale called good and not counted.

**Test.** `TestANoticedSaleIsNotGoodAgainHoweverManyFollowIt`.

**Cost.** The verdict waits for one write, and the device keeps about 66 bytes for each noticed sale for a grant's lifetime.
A sale noticed in the ten minutes before this update is not carried over. The notebook keeps the unused field, since it refuses one that it does not know.

**Tester.** In Chromium, the receipt of a noticed sale was doubted after a bill of 200 parts, and its test fails without the fix. With the flushes of a noticed sale failed in turn, or the browser killed after one, no sale was called good twice. All 125 honest sales (scanned, noticed, both at once, in parts, or on a printed code) were called good, none of their 168 receipts was good again, and the takings were exact. The fix brought one new wrong answer: if the write that counts a confirmed sale is over the browser's quota, the till says "nothing was done" and to try again ([279](279-a-noticed-sale-is-said-to-be-undone.md)).
