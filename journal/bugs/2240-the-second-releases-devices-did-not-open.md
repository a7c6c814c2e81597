Status: fixed

Found by: a model that compared unreleased work with the second release.

# 2240: the second release's devices did not open

**How it showed.** A folder or a wallet of the second release failed with `corrupt_log`, or lost its bills, events and standing orders. No released build had this bug.

**Cause.** Several fixes changed stored formats in place, in the belief that they had not been released. They changed the record's note of the table, the table's head, and the rows of bills and events.
They also moved standing orders to the record, added an index of payees, and changed the form of event IDs, cursors and payments' names.

**Fix.** A device first copies its standing orders into its record, with a new kind of part. The second release then refuses it with `newer_version`. The next transaction rewrites the table's old rows, wholly or not at all.
Old events keep their IDs, old cursors work, and a name is looked up as that release stored it. If two orders' IDs differ only in case, the later one gets `-2` added.

**Tests.** `TestTheFrozenShopIsUpgradedWholeWhereverThatIsCutOff`, `TestTheFrozenShopPaysNoNameAgain` and `TestTheFrozenShopsCursorsStillWork`, in `member`, on a folder that the release wrote.

**Cost.** The first command reads the whole table once.
