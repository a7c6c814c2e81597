Status: fixed

Found by: the model that tested the operator's tools, at c0794c05.

# 281: A node that was restored where `init` had run took itself for a new one

**How it showed.** An operator ran `init` on the new machine, removed only its key when `restore` refused the folder, and restored again. The node called its old archive intact, and voted at once. With three such nodes, `balance` said 0.00 of an account that had 40.00 confirmed.

**Cause.** `init` leaves a mark that says that the node has never voted, and `restore` left it there. With no key in the folder, it did not look for signs that a node had run there either.

**Fix.** A copy removes that mark, durably, before it writes the key. It refuses a folder in which a node has run, with or without a key.

**Test.** `TestARestoredNodeIsNotNewWhateverInitLeftInItsFolder`.

**Cost.** `restore` no longer puts a lost key back into a folder that is in service. Copy `node.key` for that.

**Run again.** With the fix the three nodes did not call themselves intact, and `balance` was `unavailable`.

**Tester.** The finder's script now leaves the three restored nodes not intact, and `balance` is `unavailable` where it was wrong; the test fails without the fix, and no existing test was changed. The same wrong balance still came, in two runs of two, when an operator ran `init` and copied the old `node.key` over the new one; that is 914, whose fix held. Nothing on this page was found untrue.
