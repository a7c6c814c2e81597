Status: fixed

Found by: a model that tested the operator's tools.

# 2302: A mirror with one flipped bit dropped all its later blocks

**How it showed.** Every node had lost its disk, and the mirror was restarted with a flipped bit in an early block. It cut off all the blocks after that, and the recovery gave up 20 confirmed payments.

**Cause.** That of [bug 2300](2300-a-copy-of-a-damaged-archive-is-short.md). A node did the same.

**Fix.** With [one decision on where an archive ends](../where-an-archive-ends.md), the later blocks and their certificates stay, and can be read and served. The damaged block is mended from peers.

**Cost.** See that page.

**Tests.** `TestAFlippedBitInTheNewestVolumeCostsNoOtherBlock`, `TestDamageAcrossSeveralBlocksCostsOnlyThose`, `TestMendingNeverPutsAnotherHistoryInThePlaceOfSoundBlocks` and `TestAnArchiveCanBeCutAboveItsDamage` in `internal/store/archive`.
