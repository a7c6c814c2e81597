Status: fixed

Found by: a model that put all the nodes back to disks from before a handover.

# 3100: Archives that lacked a handover were called whole

**How it showed.** The ledger could not go on, and `status` said that every archive was whole.

**Cause.** It took each node's word that it had all that it had signed for, which an old disk cannot know. It left out a node of an earlier epoch only if that node was voting, so frozen nodes counted. So did nodes that had heard of the handover but lacked its block.

**Fix.** An archive is whole only if it has the latest handover's block. A node says when it lacks that, and `status` warns when more than f do.

**Tests.** `TestLong_AStewardWhoHasSeenALostHandoverIsToldThatTheNodesLackIt` and `TestLong_AStewardIsToldOfALostHandoverThatTheNodesHaveHeardOf`.
