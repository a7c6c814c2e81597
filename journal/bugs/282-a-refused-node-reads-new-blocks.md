Status: fixed

Found by: the model that tested the operator's tools, at c0794c05.

# 282: A node whose change was refused and withdrawn went on reading every new block

**How it showed.** The stewards approved a change, it was refused, and they withdrew it. Nine minutes later the node that it had named fetched a payment that was made since.

**Cause.** A probe invited the new nodes for as long as the order lasted, which for a proposal is 14 days. Only a handover or a restart ended that.

**Fix.** They are invited only until the steward's submission ends, five minutes after the command last asked. A renewal keeps a guest's link open, and an earlier submission that a liar shows again shortens nothing.

**Tests.** `TestLong_ANodeWhoseChangeWasGivenUpReadsNoMoreBlocks` and `TestAGuestsLinkLastsAsLongAsItsLongestInvitation`.

**Cost.** A new node stops fetching the archive five minutes after `order approve` ends, and goes on when it is run again. It can still read those five minutes' blocks.

**Tester.** The finder's script, run 320 seconds after the withdrawal, left the refused node with no new block, and a probe with that node's key was turned away by all seven nodes at 300 seconds. Both tests fail without the fix.
"Five minutes" is untrue of a node that is behind when it is asked: two that had been paused for 120 seconds gave new blocks for about 420 in both runs, and after a pause of 45 for about 340 ([864](864-a-node-that-was-behind-invites-for-longer.md)).
