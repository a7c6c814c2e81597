Status: fixed

Found by: the review of 13a9591.

# 124: A recovery never ended if the one surviving archive was the slowest peer

**How it showed.** Six nodes were on old backups, and the seventh was 40 ms further away. Nobody lied. The six began attempt after attempt.

**Cause.** Each attempt fetched what the first four peers told of. It then heard the survivor, downloaded its blocks, and threw them away to start again. A node that lacked two handovers never listened beyond those four at all.

**Fix.** The certified blocks that come during an attempt go into the archive when it ends, and the rest are fetched by the news that brought them. So every attempt gains ground. A node that is behind the order's epoch listens to every peer.

**Tests.** In `internal/node`: `TestLong_ARecoveryFetchesTheOneGoodArchiveThoughItIsTheFurthestAway`, `TestLong_ARecoveryFetchesTheOneGoodArchiveThoughItIsSlowToServe` and `TestLong_ARecoveryLearnsOfTwoHandoversFromTheNodeThatIsFurthestAway`.

**Cost.** An attempt holds a few replies of blocks in memory. As in any fetch, one reply of up to 15 MiB must arrive within two minutes.

**Not taken.** Remembering only the survivor's certificate. By our reading, the next fetch would give up on a peer that takes seconds to reply, and the blocks would again be thrown away.

**Second reader.** With the fix taken out, all three tests fail. By reading, the blocks that an attempt keeps are certified, follow the archive, and are dropped if a handover has come. Nothing was found.
