Status: earlier release

Found by: a model that checked the device's storage against its promises.

# 2664: Bills that are lost before the upgrade from 2.0.0 can go unnoticed

**How it shows.** A device of release 2.0.0 makes a bill, and its `sales.db` is deleted or put back before this build first opens it. The bill is gone, and `notices` has no bad news.

**Cause.** That release wrote nothing in its log when it made a bill, which was bug 2030.

**What is fixed.** A device that has had the turn at typed payments must have had a table. So must a folder with `sales.db.lock`, which that release made with the table. If the table is gone, the upgrade now gives the notice `unreadable`.

**What is open.** If the table is put back past only bills, the files are just as they would be had those never been made, so no build can tell. The same holds for a device that has had no turn and has only made bills, if it loses the lock file with the table, or is a wallet and loses all its pages. We found nothing in its log that proves a table.

**Cost.** A device of that release which could never write its table gets the notice too.

**Tests.** `TestTheSecondReleasesTableIsMissedThoughItHadOnlyBills`, in `member`. `TestABillThatTheSecondReleasesTableHasLostIsNoticed` is expected to fail.
