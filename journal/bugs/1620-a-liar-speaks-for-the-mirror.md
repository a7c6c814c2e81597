Status: fixed

Found by: a model that reviewed the restart, by reading.

# 1620: One liar has a draft give up all that the mirror holds

All seven disks are lost, and the honest nodes cannot reach the mirror yet, or were restored from backups that do not name it. A liar reports that it reaches the mirror, and that the mirror has no more blocks.
`committee recover --accept-loss` then drafted an order from the old backups, or from block 0, though the stewards had not given `--without-mirrors`.

**Cause.** The draft took one node's word that a mirror had been reached.

**Fix.** It takes f+1 nodes. One of them is honest, and reports the mirror's true height.

**Test.** `TestTwoLiarsCannotHaveADraftGiveUpAMirrorsBlocks`.
