Status: fixed

Found by: the review of 13a9591.

# 114: After an accepted loss, one liar could lead a wiped node into the lost history

**How it showed.** The liar served a wiped node the lost blocks, and the node exited at every start. Or it showed the node a lost handover, and the node never voted again.

**Cause.** Lost certificates and handovers verify for ever, and the node took the first that it was shown.

**Fix, for blocks.** In every epoch up to an accepted loss, only the handover vouches for blocks, so the node follows the hashes back from it. That covers earlier epochs too, since a rollback may be noticed only after an ordinary handover.

**Fix, for handovers.** Signatures cannot tell two rivals apart, but the nodes can. While its archive does not bear out its handovers, a node asks its peers for theirs every second, before its first fetch, and before it exits.
If more than f nodes of one committee follow a rival, and no more than f follow its own, it takes the rival and starts over. One of those is honest, and a node that was misled has lost its disk, so it counts among the f.
A peer whose certificate does not verify under the node's handovers no longer counts as heard, so the node fetches no blocks meanwhile.

A node never gives up a handover whose block it holds. It must reach those peers: they are the nodes of its last two committees, its `seeds` and its `peers.json`.

**Tests.** In `internal/node`: `TestLong_ALiarCannotGiveAWipedNodeTheHistoryThatWasGivenUp`, `TestLong_ALiarCannotLeadAWipedNodeAwayWithTheFirstLostHandover`,
`TestLong_ALiarCannotGiveAWipedNodeTheBlockOfALostHandover` and `TestLong_ALiarCannotStopARestoredNodeWithALostHandover`.
`TestOnlyMoreThanFPeersTurnANodeFromItsHandovers`, in `internal/node/catchup`, shows that liars cannot use the remedy.

**Cost.** An empty node downloads the blocks from before an accepted loss twice, and applies none of an epoch until it has worked back through it. Peers have a new topic, `handovers`. Every piece of news has its certificate verified.

**What failed on the way.** At first the node did not ask before it fetched. Just after a recovery, when no peer has a certificate of the new epoch, it then got the lost handover's block from the liar.

**Second reader.** With the fixes taken out, the four tests in `internal/node` fail. Liars could use the remedy, with the help of a node that had left: [bug 162](162-turned-back-to-a-lost-handover.md).
