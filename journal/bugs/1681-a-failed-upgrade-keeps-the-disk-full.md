Status: fixed

Found by: a model that reviewed the change, by reading and then with tests.

# 1681: An upgrade that filled the disk left it full

**How it showed.** An upgrade with too little room left its unfinished table behind, so the log could have no room for the next payment. Each operation also copied the whole history twice: 20 times for one status and six tries to pay. And a damaged unfinished table stopped every later upgrade.

**Cause.** The table was emptied only by the next try, and row by row, which frees nothing in bbolt and needs a sound file. Nothing remembered the failure.

**Fix.** The table is erased as a whole, before a try and after a failure. A running program keeps its copy in memory, and tries again only for a receipt, or after a minute.

**Tests.** `TestAnUpgradeThatFillsTheDiskGivesTheRoomBack` in `member`, and the two after it.
