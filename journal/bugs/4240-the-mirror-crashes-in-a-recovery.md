Status: fixed

Found by: a tester, at e5629717.

# 4240: The mirror crashed during the recovery that needed it

**How it showed.** On a ledger with a checkpoint, the nodes were restored and frozen. Some 20 s later the mirror ended with a nil pointer. `committee recover` then offered to "give up its blocks with --without-mirrors". One lying node could have sent the same request at any time.

**Cause.** A mirror serves the same topics as a node, and the two for excerpts of the index came later. A mirror has no index. The outside check's ledger had no checkpoint, so no node there asked for an excerpt.

**Fix.** A store with no index lacks every excerpt. The two refusals now say how to get the mirror's blocks, and name `--without-mirrors` only for a mirror whose folder is lost for good.

**Test.** `TestAMirrorOutlivesEveryRequestOfANode`, in `internal/node/catchup`, asks a mirror on every topic with small and huge numbers.

The outside check has a new disaster, `mirror_and_backups_7`, in which the backups have checkpoints. It does not show this bug: on e5629717, with seed 41, every promise held. By our reading, so small a ledger is indexed before its nodes are frozen. The tester's script, with 41 MB of blocks, passes now.
