Status: open

Found by: a model, in [the review of the last changes](../review-of-the-last-changes.md).

# 3811: In a great crowd, one liar can delay a payee's receipts by more than 110 s

**How it shows.** A payee is refilled in a block of 300 commands, and one liar says that it has no room. The other nodes have room, but their handshakes take 3 s, because of a queue or of the payee's own line. It settles after 216 s, and would have settled at once without the liar. Meanwhile it hears of no cheat and no pause. Nothing is lost, and a sync that its member asks for never gives way.

**Cause.** A device gives way to refills for three minutes, even if only one node has put it off.

**Why it is open.** [This patch](3811-keep-the-holds.patch) gives way only within the 55 or 85 s that hold until f+1 nodes have had no room, and passes the test. But nearly every payee of a real crowd has met only one node when it first comes back, so we expect it to undo most of what giving way gains. It also fails `TestInAGreatCrowdAPayeeLeavesTheQueuesToRefillsButNotForEver`, which demands three minutes after one denial. The choice needs a run of the whole federation.

**Test.** `TestInAGreatCrowdALiarHoldsAPayeeUpFor110SecondsAtMost`, in `client`, is expected to fail.
