Status: fixed

Found by: a tester of the fix of 4330, which had left it.

# 4255: A draft that left out the holders of a handover did not wait for the blocks before it

**How it showed.** Four nodes had checked block 48, and the fifth, on a slow line, had just been restarted. The draft named block 13, and a confirmed payment was given up. Nobody lied.

**Cause.** The fix of 4330 rose to the block before the handover only if every node had already named it, and otherwise fell back in silence.

**Fix.** Once more than f nodes name such a block, the draft waits until all have it, and names those that do not. If the holders are gone for good, a restart of the others drops what they had fetched.

**What is left.** A draft that comes before three nodes have fetched the blocks still cannot know of them. It waits a second for the nodes to stay level, and the stewards check the block's date before they sign.

**Test.** `TestADraftWaitsForTheBlocksBeforeAHandover` in `app/steward`.
