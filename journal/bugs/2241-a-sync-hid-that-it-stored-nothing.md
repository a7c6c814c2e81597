Status: fixed

Found by: a model that tested the clients.

# 2241: a sync hid that it had stored nothing

**How it showed.** When the table could not grow, `sync` succeeded in silence. `bills` then listed a paid bill as `open`, and not as `behind`.

**Cause.** The command dropped any error that came after the refill. The flag `behind` was kept only in the table that could not be written.

**Fix.** The log notes that news could not be stored, and the table counts as behind until it has been. `sync` warns with the cause, and says `behind`.

**Test.** `TestADeviceThatCouldNotStoreItsNewsSaysThatItIsBehind`, in `member`.

**Cost.** None.
