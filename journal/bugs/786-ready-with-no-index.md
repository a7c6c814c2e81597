Status: fixed

Found by: the model that attacked the fix of 731.

# 786: a rolling restart by the runbook could leave no node with an index

**How it showed.** Five nodes were restarted in turn without their index, each once `/readyz` answered 200 and `status` said "2 to spare". Statements then failed, and tills could not learn that payments were confirmed, while `status` warned of nothing. It showed in two runs of two, and not before the fix of [731](731-a-damaged-index-is-waited-for.md).

**Cause.** That fix let a node take part while it builds its index, and its health did not say so.

**Fix.** Such a node says `indexing` in its health, and `/readyz` answers 503. `status` warns of it, and takes it from what is to spare. It still counts as voting.

**Tests.** `TestNodesAreSpareOnlyIfAnyOfThemCouldStop` has two more cases. `TestLong_NodesThatLostTheirIndexTakeSyncsAndRefuseOnlyWhatNeedsIt` now demands the 503, and so waits for the state `ready` and not for `/readyz`.

The tester also found that the fix of 731 had left `TestARestartReplaysOnlyWhatFollowsTheNewestCheckpoint` blind to a store that throws its index away, and that `TestADerivedFileOfAnotherFormatIsBuiltAgainAndNeverRead` let the store choose its case. Both now say which they expect.

**Cost.** A rolling restart waits for each index, as it did before 731.

**Tester.** With the finder's script on real programs, each of five nodes was held back for the 26 s that its index took, and no statement or sync failed. Both tests fail without the fix, as stated. The changed tests are at least as strict: the node's test waits for the same state as before, under the same limit, and also demands the 503, and the restart test now fails a store that throws its index away. No limit, workload or seed was changed.
