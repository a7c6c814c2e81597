Status: fixed

Found by: a model that tested [the two copies of the table](../two-copies-of-the-table.md) on the real programs.

# 2245: a kill and one bad byte empty the table, though one copy is whole

**How it showed.** A command is killed between its two commits, and a byte then goes bad in a page that only the first copy has. The device set both files aside, and gave the notice `unreadable`.

**Cause.** The later index always won. Nothing said whether the earlier one had all that was acknowledged.

**Fix.** The log notes each commit, and the table is the newest whole commit that is no older than that. See [the design](../two-copies-of-the-table.md#which-copy-counts).

**Cost.** One more record in the log for each change of the table that had none.

**Tests.** `TestDamageToACommitThatOnlyOneCopyHasLosesNoEarlierRow` and `TestAnOldCopyDoesNotReplaceADamagedOne`, in `device/folder`.
