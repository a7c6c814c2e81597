Status: fixed

Found by: the review of 13a9591.

# 126: A wiped node never came back once the charter's nodes were gone

**How it showed.** Every founding node had been replaced. A node whose `data/` was emptied, as several remedies say, then refused its peers and waited to be added, unless it was given `seeds`.

**Cause.** All that it knew of later committees was in `data/`.

**Fix.** Whenever it has caught up, a node notes its committee's keys and addresses in `peers.json`, beside `data/`. After a start they are its peers too, until it has caught up with their epoch. The file says only whom to ask.

**Test.** `TestANodeWithAnEmptyDataFolderComesBackAfterTheChartersNodesHaveGone`, in `e2e`.

**Cost.** One more file in a node's folder.

**Not taken.** Moving the handovers themselves out of `data/`. Emptying a node would then no longer rid it of a handover that was lost.

**Second reader.** With the fix taken out, the test fails. A founder of a committee of one still never came back: [bug 163](163-an-emptied-founder-stays-alone.md).
