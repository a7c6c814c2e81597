Status: fixed

Found by: a model that checked the device's storage against its promises.

# 2662: A browser kept both copies of its table in one store

**How it showed.** With the object store `pages` emptied, put back or cut short, a wallet lost bills and receipts in each of the three browsers. It gave the notice `unreadable`. The same harm to `sales.db` loses nothing.

**Cause.** Both copies were ranges of keys in that store.

**Fix.** The second copy lies beside the log, in the store `records`. One transaction still writes both. A store of its own would have needed a new version of the database, and so a write before a full phone could open its wallet.

**Cost.** None. No release stored a second copy.

**Tests.** `TestLong_RandomDamageToEachBrowsersStoreOfPagesLosesNothing`, in `web`.
