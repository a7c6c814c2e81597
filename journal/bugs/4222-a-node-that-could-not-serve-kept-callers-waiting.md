Status: fixed

Found by: a tester, at e5629717.

# 4222: A node that could not serve kept its callers waiting, and logged that it had caught up

**How it showed.** A node that was catching up held each caller of a crowd for about 12 s before it refused, and spent 38% of its processor on their handshakes. A node that was cut off refused commands at once, but held each read for 10 s. A node logged `caught up` at height 0 of 219.

**Cause.** Callers of a refusing node took turns, 500 a second, and 6,144 of them could wait. Only commands asked whether peers were in reach. The line was logged whenever a fetch ended, for whatever reason.

**Fix.** A seated node that is starting, behind or cut off gives 200 turns a second, and hangs up on a caller that has had none within 250 ms. A node that is linked to fewer than f peers refuses reads, parcels and waits before it works on them, and sends away the devices that wait for news. It still answers a read that asks for its word alone.
`caught up` is logged only at the committee's height, and otherwise the line is `stopped fetching blocks`, with the reason.

A node that is frozen, has retired, has yet to be seated, or has peers but no quorum keeps its callers as before. They come for what only it can say, or no other node could serve them.

**Cost.** If all the nodes start at once in a crowd, the devices that are hung up on by three of them rest for some seconds, as they do when the doors are full. A node learns that it is cut off only when its links have been silent for four to eight seconds. Requests through a proxy still wait for their turns.

**Tests.** `TestANodeThatIsAsideHangsUpOnTheCallersThatItHasNoTimeFor`, in `internal/api`; `TestANodeThatIsCutOffRefusesAReadWithoutWaitingForSignatures`, in `internal/node`; and `TestANodeLogsThatItHasCaughtUpOnlyOnceItHas`, in `internal/node/rejoin`.
`TestAStewardsReadsBeyondTheBoundAreRefused` kept its reads waiting by killing every peer. It now leaves one that signs nothing, and demands the same.
