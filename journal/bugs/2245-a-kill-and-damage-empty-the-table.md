Status: open

Found by: a model that tested [the two copies of the table](../two-copies-of-the-table.md) on the real programs.

# 2245: a kill and one bad byte empty the table, though one copy is whole

**How it shows.** A command is killed between its two commits, and a byte then goes bad in a page that only the first copy has. The device sets both files aside, and gives the notice `unreadable`.

**Cause.** The later index wins, and `begin` in `device/ordered/twin.go` never falls back on the other. The same page going bad in both copies also empties the whole table, where release 2.0.0 kept the rows that it could read.

**Fix.** None has been tried. It should fall back on the older copy, since the log shows whether that lacks anything that was acknowledged.

**Test.** `TestDamageToACommitThatOnlyOneCopyHasLosesNoEarlierRow` is expected to fail.
