/* The recovery of a stopped committee: internal/node/recovery.
 *
 * Only the 2f+1 honest nodes have state. The f liars sign everything, and no signature is ever forgotten, so whatever
 * f+1 honest nodes have signed can be shown to any node at any time, or never. The stewards' tool is not trusted: an
 * order may name any base, with or without a loss, and may come late or twice. Orders are numbered by rank.
 *
 * Consensus has decided BLOCKS blocks, which any node that has made no pledge may take and sign at any time, so freezing
 * and crashing need no steps. With CHANGE, the last of them is a change of committee. DISKS times, a node is emptied,
 * or put back to a snapshot of itself as it then is. The engine, and the check of a peer's tail, are taken on trust.
 * A node may endorse any base that keeps its own blocks, which includes the block before a change that only others hold.
 *
 *   one end   no epoch has two handovers, and a handover keeps every confirmed block, unless the stewards have
 *             accepted a loss or a node has lost a pledge;
 *   once      node 0 never votes in an epoch in which it has voted and forgotten, whatever is lost;
 *   way on    with the liars silent, one more order, as the tool drafts it, ends the epoch.
 *
 * holds: -DF=1 -DBLOCKS=2 -DORDERS=2 -DCHANGE
 * holds: -DF=1 -DBLOCKS=1 -DORDERS=3
 * holds: -DF=1 -DBLOCKS=1 -DORDERS=2 -DDISKS=1
 * holds: -DF=1 -DBLOCKS=1 -DORDERS=1 -DDISKS=3
 * holds: -DF=2 -DBLOCKS=1 -DORDERS=2 -DCHANGE
 * holds: -DF=2 -DBLOCKS=1 -DORDERS=1 -DDISKS=1
 * fails: -DF=1 -DBLOCKS=0 -DORDERS=2 -DONE_ROUND
 * fails: -DF=1 -DBLOCKS=0 -DORDERS=2 -DNO_LOCK
 * fails: -DF=1 -DBLOCKS=0 -DORDERS=2 -DSIGNS_ANY_RANK
 * fails: -DF=1 -DBLOCKS=0 -DORDERS=3 -DFINISHES_ANY_RANK
 * fails: -DF=1 -DBLOCKS=0 -DORDERS=2 -DNO_FINISHING
 * fails: -DF=1 -DBLOCKS=1 -DORDERS=1 -DNO_PLEDGE
 * fails: -DF=1 -DBLOCKS=1 -DORDERS=1 -DANY_BASE
 * fails: -DF=1 -DBLOCKS=1 -DORDERS=1 -DDISKS=1 -DANY_ARCHIVE
 * fails: -DF=1 -DBLOCKS=0 -DORDERS=1 -DDISKS=1 -DTICKET_ON_DISK
 * fails: -DF=1 -DBLOCKS=0 -DORDERS=1 -DDISKS=1 -DSNAPSHOT_KEEPS_RIGHT
 * fails: -DF=1 -DBLOCKS=0 -DORDERS=1 -DDISKS=1 -DRIGHT_NEVER_USED_UP
 */

#ifndef DISKS
#define DISKS 0
#endif
#define HONEST (2 * F + 1)
#define REMEDY (ORDERS + 1) /* the rank of the order that the check of the way on adds */
#define BY_CHANGE 0         /* A handover is named by the rank of the order that made its block, or by this. */

#define BIT(i) (1 << (i))
#define HAS(set, i) ((set) >> (i) & 1)
#define ENOUGH(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) > F)
#define CARRIED(r) ENOUGH(endorsers[r])
#ifdef ONE_ROUND
#define CERTIFIED(h) (ENOUGH(signers[h]) || h > 0 && makes[h] == h && CARRIED(h))
#else
#define CERTIFIED(h) ENOUGH(signers[h])
#endif

/* On each node's disk. endorsed and signd are ranks, and named is a set of them. */
byte tip[HONEST], endorsed[HONEST], signd[HONEST], named[HONEST];
byte damaged; /* the nodes whose archives are not intact */
/* The orders that name an earlier ticket of each node. */
byte stale[HONEST];

/* Each order: its base, the handover that it leads to, and the carried order that it finishes, if any. */
byte drafted, accepts;
byte base[REMEDY + 1], makes[REMEDY + 1], finishes[REMEDY + 1];

/* Who has ever signed what. */
byte confirmers[BLOCKS + 1], endorsers[REMEDY + 1], signers[REMEDY + 1];
byte voted, forgotten; /* the epochs in which node 0 has voted, by their handovers */
byte lost;
bool excused;

hidden byte g, h, ends, best;

inline check() {
	ends = 0;
	for (h : 0 .. REMEDY) {
		if
		:: CERTIFIED(h) && !excused ->
			ends++;
			for (g : 0 .. BLOCKS) { assert(h == BY_CHANGE || g <= base[h] || !ENOUGH(confirmers[g])) }
		:: else
		fi
	}
	assert(ends <= 1)
}

#define PLEDGED(i) (endorsed[i] > 0 || signd[i] > 0)
#define NAMED(i, r) (HAS(named[i], r) || !HAS(stale[i], r))

#ifdef NO_PLEDGE
#define MAY_TAKE(i) true
#else
#define MAY_TAKE(i) !PLEDGED(i)
#endif
#ifdef ANY_BASE
#define REACHES(i, r) true
#else
#define REACHES(i, r) (tip[i] <= base[r])
#endif
#ifdef ANY_ARCHIVE
#define COUNTS(i, r) true
#else
#define COUNTS(i, r) (!HAS(damaged, i) || HAS(accepts, r))
#endif
#ifdef NO_LOCK
#define UNLOCKED(i) true
#else
#define UNLOCKED(i) (signd[i] == 0)
#endif
#ifdef FINISHES_ANY_RANK
#define MAY_FINISH(i, r) (finishes[r] > 0)
#else
#define MAY_FINISH(i, r) (finishes[r] > 0 && finishes[r] >= signd[i])
#endif
#ifdef SIGNS_ANY_RANK
#define KEEPS_PROMISE(i, r) true
#else
#define KEEPS_PROMISE(i, r) (r >= endorsed[i])
#endif

#define MAY_ENDORSE(i, r) (HAS(drafted, r) && NAMED(i, r) && r > endorsed[i] && r > signd[i] && COUNTS(i, r) && (MAY_FINISH(i, r) || finishes[r] == 0 && UNLOCKED(i) && REACHES(i, r)))
#define MAY_SIGN(i, r) (CARRIED(r) && r > signd[i] && KEEPS_PROMISE(i, r) && (!HAS(damaged, i) || NAMED(i, r)))

inline draft(r, b) {
	drafted = drafted | BIT(r);
	base[r] = b;
	makes[r] = r;
#ifdef CHANGE
	makes[r] = (b == BLOCKS -> BY_CHANGE : r)
#endif
}

inline draftFinish(r, q) {
	drafted = drafted | BIT(r);
	finishes[r] = q;
	makes[r] = makes[q]
}

inline endorse(i, r) {
	endorsed[i] = r;
	endorsers[r] = endorsers[r] | BIT(i);
#if DISKS > 0
	named[i] = named[i] | BIT(r);
#endif
	excused = excused || HAS(accepts, r) && HAS(damaged, i)
}

inline sign(i, r) {
	signd[i] = r;
	signers[makes[r]] = signers[makes[r]] | BIT(i)
}

inline loseDisk(i) {
	lost++;
	damaged = damaged | BIT(i);
	forgotten = (i == 0 -> voted : forgotten);
#ifndef TICKET_ON_DISK
	stale[i] = drafted
#endif
}

#define EACH_RANK(step) step(1) step(2) step(3)
#define BY_NODE(r) \
	:: d_step { r <= ORDERS && (_pid > 0 || voted == forgotten) && MAY_ENDORSE(_pid, r) -> endorse(_pid, r); check() } \
	:: d_step { r <= ORDERS && MAY_SIGN(_pid, r) -> sign(_pid, r); check() } \
	:: d_step { DISKS > 0 && _pid == 0 && r <= ORDERS && CERTIFIED(r) && NAMED(0, r) -> vote(r) }

inline vote(r) {
	assert(!HAS(forgotten, r));
	voted = voted | BIT(r);
#ifndef RIGHT_NEVER_USED_UP
	named[0] = 0
#endif
}

bool over;

active [HONEST] proctype node() provided (!over) {
end:	do
	:: d_step {
		tip[_pid] < BLOCKS && MAY_TAKE(_pid) ->
		tip[_pid]++;
		confirmers[tip[_pid]] = confirmers[tip[_pid]] | BIT(_pid);
#ifdef CHANGE
		signers[BY_CHANGE] = signers[BY_CHANGE] | confirmers[BLOCKS];
#endif
		check()
	}
	EACH_RANK(BY_NODE)
	:: d_step { /* It is emptied. */
		lost < DISKS ->
		loseDisk(_pid);
		excused = excused || PLEDGED(_pid);
		tip[_pid] = 0; endorsed[_pid] = 0; signd[_pid] = 0; named[_pid] = 0
	}
	:: d_step { /* It goes back to just before it entered the new epoch, and its operator says so. */
		lost < DISKS && _pid == 0 ->
		loseDisk(0);
#ifdef SNAPSHOT_KEEPS_RIGHT
		named[0] = named[0] | voted
#else
		named[0] = 0
#endif
	}
	:: d_step { /* It loses only its record of votes. */
		lost < DISKS && _pid == 0 -> lost++; forgotten = voted; stale[0] = drafted
	}
	od
}

#define ACCEPT(r) if :: DISKS > 0 -> accepts = accepts | BIT(r) :: true fi
#define UNDRAFTED(r) (r <= ORDERS && !HAS(drafted, r))
#define FROM(r, b) :: atomic { UNDRAFTED(r) && b <= BLOCKS -> draft(r, b); ACCEPT(r) }
#define FINISH(r, q) :: atomic { UNDRAFTED(r) && q <= ORDERS && CARRIED(q) -> draftFinish(r, q); ACCEPT(r) }
#define BY_STEWARDS(r) FROM(r, 0) FROM(r, 1) FROM(r, 2) FINISH(r, 1) FINISH(r, 2) FINISH(r, 3)

hidden byte n;

active proctype stewards() {
end:	do
	EACH_RANK(BY_STEWARDS)
	:: d_step { /* The runbook: freeze, and sign again. */
		over = true;
		best = 0;
		for (n : 0 .. HONEST - 1) { best = (signd[n] > best -> signd[n] : best) }
#ifdef NO_FINISHING
		best = 0;
#endif
		if
		:: best > 0 -> draftFinish(REMEDY, best)
		:: else ->
			for (n : 0 .. HONEST - 1) { best = (tip[n] > best -> tip[n] : best) }
			draft(REMEDY, best)
		fi;
		accepts = (damaged > 0 -> accepts | BIT(REMEDY) : accepts);
		for (n : 0 .. HONEST - 1) { assert(MAY_ENDORSE(n, REMEDY)); endorse(n, REMEDY) }
		for (n : 0 .. HONEST - 1) { assert(MAY_SIGN(n, REMEDY)); sign(n, REMEDY) }
		check();
		/* All such ends are one state. */
		for (n : 0 .. HONEST - 1) { tip[n] = 0; endorsed[n] = 0; signd[n] = 0; named[n] = 0; stale[n] = 0 }
		for (n : 0 .. REMEDY) { base[n] = 0; makes[n] = 0; finishes[n] = 0; endorsers[n] = 0; signers[n] = 0 }
		for (n : 0 .. BLOCKS) { confirmers[n] = 0 }
		drafted = 0
	};
	break
	od
}
