Status: limit

Found by: the model that built [vacant numbers](../vacant-numbers.md).

# 2450: Nodes that go on from old disks give a lost number again

All the nodes are put back to old disks, and nobody tells them. The stewards open an account before any device has shown the nodes a later certificate. It gets the number of a member who joined in the lost blocks, and a wallet that has not heard of the loss pays the newcomer. This is beyond the fault model.

**Cause.** Numbers are skipped when a loss is accepted, and that comes too late. A recovery that is itself lost has the same effect, since the next one skips to the same place.

**Why no fix exists.** Nodes that were put back hold just what they would hold if they had only been switched off. So they must give out the same next number in both cases.

| Option | Why not |
|---|---|
| Skip at every start, by the time for which the nodes were down | An import opens 300,000 accounts in minutes, so a night's stop would use tens of millions of numbers. |
| Draw numbers at random | That makes it rarer, but devices of both releases take any number below the count of accounts to be open. |
| Bounce payments from before the loss | It [was tried](903-an-old-name-until-the-wallet-hears-of-a-loss.md), and does nothing until the loss is accepted. |

**Test.** `TestNodesThatGoOnFromOldDisksGiveNoNumberAgain`, which is expected to fail.

**Read again** by a model that had not seen the argument. It holds for the nodes, but does not cover the steward who opened the lost accounts. Her program was given a later certificate, and keeps none from one command to the next.
Showing that before an opening would stop the nodes in time, if the same steward used the same machine. It needs a new file beside each steward's key, and was not built.
