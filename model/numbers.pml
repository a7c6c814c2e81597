/* Numbers and stamps across a rollback: internal/ledger/numbers.go and protocol/stamp.go.
 *
 * A ledger makes blocks, some of which give out the next number, and hands over. All its nodes may go back to an earlier
 * block of the epoch, after which the stewards accept the loss. A device keeps one fact, from any block, with its stamp.
 *
 *   no number is given twice;
 *   once the device has heard of every accepted loss, it believes no fact that was lost.
 *
 * With UNNOTICED, the nodes go on before anybody notices. Numbers can then be given twice, which is why accounts keep
 * their origins, but stamps still hold. With PAST_A_HANDOVER, they go back to an earlier epoch and go on. Both then
 * fail, which is why a lost handover stops the ledger.
 *
 * holds: -DNUMBERS -DSTAMPS
 * holds: -DSTAMPS -DUNNOTICED
 * fails: -DNUMBERS -DUNNOTICED
 * fails: -DNUMBERS -DPAST_A_HANDOVER
 * fails: -DSTAMPS -DPAST_A_HANDOVER
 * fails: -DNUMBERS -DNO_CEILING
 * fails: -DSTAMPS -DUNNOTICED -DSTAMP_BY_HEIGHT
 */

#define BLOCKS 8
#define ROOM 2 /* numbers that an epoch may give out */

/* The ledger after each block. */
byte height;
byte next[BLOCKS + 1], ceiling[BLOCKS + 1] = ROOM, epoch[BLOCKS + 1];
byte lossEpoch[BLOCKS + 1], lossHeight[BLOCKS + 1]; /* The last accepted loss began that epoch, at that height. */
bool rolledBack;
byte rollbacks;

int given; /* every number that anybody has ever had */
byte factHeight, factEpoch;
bool factLost;

#ifdef UNNOTICED
#define WORKING (height < BLOCKS)
#else
#define WORKING (height < BLOCKS && !rolledBack)
#endif
#ifdef NO_CEILING
#define HAS_ROOM true
#else
#define HAS_ROOM (next[height] < ceiling[height])
#endif
#ifdef PAST_A_HANDOVER
#define MAY_LOSE (height > 0)
#else
#define MAY_LOSE (height > 0 && epoch[height - 1] == epoch[height])
#endif
#ifdef STAMP_BY_HEIGHT
#define ON_PATH (lossEpoch[height] <= factEpoch || factHeight < lossHeight[height])
#else
#define ON_PATH (lossEpoch[height] <= factEpoch)
#endif

inline block() {
	height++;
	next[height] = next[height - 1];
	ceiling[height] = ceiling[height - 1];
	epoch[height] = epoch[height - 1];
	lossEpoch[height] = lossEpoch[height - 1];
	lossHeight[height] = lossHeight[height - 1]
}

inline handOver() {
	epoch[height]++;
	ceiling[height] = next[height] + ROOM
}

inline lose() {
	factLost = factLost || factHeight == height;
	next[height] = 0; ceiling[height] = ROOM; epoch[height] = 0; lossEpoch[height] = 0; lossHeight[height] = 0;
	height--
}

active proctype ledger() {
end:	do
	:: d_step { WORKING -> block() }
	:: d_step {
		WORKING && HAS_ROOM ->
		block();
#ifdef NUMBERS
		assert((given >> next[height] & 1) == 0);
		given = given | 1 << next[height];
#endif
		next[height]++
	}
	:: d_step { WORKING -> block(); handOver() }
	:: d_step { WORKING && factHeight == 0 -> block(); factHeight = height; factEpoch = epoch[height] }
	:: atomic {
		rollbacks < 2 && MAY_LOSE ->
		rollbacks++;
		rolledBack = true;
		lose();
		do
		:: MAY_LOSE -> lose()
		:: break
		od
	}
	:: d_step { /* The stewards accept the loss. */
		height < BLOCKS && rolledBack ->
		block();
		next[height] = (next[height] < ceiling[height] -> ceiling[height] : next[height]);
		handOver();
		lossEpoch[height] = epoch[height];
		lossHeight[height] = height;
#ifdef STAMPS
		assert(!factLost || !ON_PATH);
#endif
		rolledBack = false
	}
	od
}
