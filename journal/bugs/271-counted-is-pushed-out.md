Status: fixed

Found by: the tester of the clients, at c0794c05.

# 271: A customer could make the wallet's till call one payment good twice

**How it showed.** A till with signal noticed a payment of 50.00, and called it good. The customer paid a second bill of 2.00 in 200 parts,
and then showed the first payment's receipt, which was called good again.

**Cause.** The wallet kept the ids of the last 200 payments that it had noticed, and the customer chose how many those were.

**Fix.** That list is no longer used. `Wallet.Counted` calls `Device.Count`, which keeps one run for each payer and bill until its receipts have expired.
The page now shows the verdict only once that is saved. Before, a failed write or a closed tab left a sale called good and not counted.

**Test.** `TestANoticedSaleIsNotGoodAgainHoweverManyFollowIt`.

**Cost.** The verdict waits for one write, and the device keeps about 66 bytes for each noticed sale for a grant's lifetime.
A sale noticed in the ten minutes before this update is not carried over. The notebook keeps the unused field, since it refuses one that it does not know.
