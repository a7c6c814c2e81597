Status: fixed

Found by: a model that tested [the two copies of the table](../two-copies-of-the-table.md) on the real programs.

# 2246: the twin of an earlier table displaces the present one

**How it showed.** A till once lost both copies, and went on trading. Somebody then puts back the old `sales.twin`. The good `sales.db` was set aside, with the notice `unreadable`.

**Cause.** A table's name was random, so two tables could not be put in order, and the twin always won.

**Fix.** Each page names its device, its table and its commit, and a device's tables are numbered in order. See [the design](../two-copies-of-the-table.md#which-copy-counts).

**Cost.** 36 bytes a page.

**Test.** `TestTheFileOfAnotherDeviceOrOfAnEarlierTableIsSetAside`, in `device/folder`.
