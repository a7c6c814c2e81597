Status: fixed

Found by: a model, as second reader of the fix of 126.

# 163: An emptied founder of a committee of one never came back

**How it showed.** A committee had grown from one node to four. The founder's `data/` was emptied. It took itself for the whole committee, refused its peers, and waited for ever.

**Cause.** A node dropped the peers in its `peers.json` ([bug 126](126-wiped-node-knows-nobody.md)) as soon as it had caught up. In a committee of one, that is at once.

**Fix.** They stay its peers until it has caught up in their epoch, or a later one.

**Test.** `TestAnEmptiedFounderFindsTheCommitteeThatGrewFromItAlone`, in `internal/node`.

**Cost.** After a rollback, the nodes of a lost later committee stay peers until the next start. They are given no blocks.

**Second reader.** The test failed with the fix taken out. Reading found nothing more.
