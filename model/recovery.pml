/* The recovery of internal/node/recovery, with 2F+1 honest nodes and F liars.
 *
 * The old chain decides up to BLOCKS blocks, which each node saves and signs for at its own pace,
 * until its operator gives it an order. Nodes crash, and lose any part of their archive's end, at any step before
 * that, and crash after it. The liars sign every outcome, offer any history, and vote for all or
 * for nothing. The recovery's own chain is taken to do its job: it picks once.
 *
 * It must hold that the handover's history has every block that is ever confirmed, replays, and is
 * on an honest disk; that there is one handover; and that, with every honest archive intact, the
 * recovery ends with no help from the liars.
 *
 * It is one epoch's recovery, with no loss accepted: what other epochs signed does not verify in it. A history
 * "replays" if it is also within the bounds on size and time, which every honest one comes to be.
 *
 * Votes for one history do not bear on those for another, so each run watches only two, or one,
 * and every choice of them is tried.
 *
 * holds: -DF=1 -DBLOCKS=1
 * holds: -DF=1 -DBLOCKS=3 -DWATCHED=1
 * holds: -DF=2 -DBLOCKS=1 -DWATCHED=1
 * fails: -DF=1 -DBLOCKS=1 -DSIGNS_ON_AFTER_THE_ORDER
 * fails: -DF=1 -DBLOCKS=1 -DWIPED_ARCHIVES_COUNT
 * fails: -DF=1 -DBLOCKS=1 -DA_LOST_END_GOES_UNNOTICED
 * fails: -DF=1 -DBLOCKS=1 -DVOTES_FOR_SHORTER_HISTORIES
 * fails: -DF=1 -DBLOCKS=1 -DNO_REPLAY
 * fails: -DF=1 -DBLOCKS=1 -DVOTES_BEFORE_SAVING
 * fails: -DF=1 -DBLOCKS=1 -DNO_CHAIN
 * fails: -DF=1 -DBLOCKS=1 -DVOTES_ONLY_FOR_ITS_OWN
 */
#ifndef WATCHED
#define WATCHED 2
#endif
#define HONEST (2*F + 1)

/* A history is so many of the chain's blocks, and then an ending: the handover by the first
 * order; another that replays, by a second order or after a liar's own blocks; or one that does not. */
#define FIRST     0
#define FORGED    2
#define ENDINGS   3
#define HISTORIES ((BLOCKS + 1) * ENDINGS)
#define LENGTH(h) (watched[h] / ENDINGS)
#define ENDING(h) (watched[h] % ENDINGS)
#define NONE      255
#define BIT(i)    (1 << (i))
#define ORDERED(i) (ordered & BIT(i))
#define COUNT(s)  (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
/* With the liars' F, these make 2F+1. */
#define ENOUGH(s) (COUNT(s) > F)

byte watched[WATCHED];
byte archive[HONEST];
byte ordered;              /* sets of nodes, from here on */
byte lost;
byte signers[BLOCKS + 1];  /* of each block's outcome */
byte voters[WATCHED];
byte unsaved[WATCHED];   /* voted, and have it only in memory */
byte crashed[WATCHED];   /* and then lost it */
byte handover[WATCHED];  /* signed its handover */
byte done;                 /* signed any */
byte picked = NONE;

hidden byte h, k, certified;

inline check() {
	certified = 0;
	for (h : 0 .. WATCHED - 1) {
		if
		:: ENOUGH(handover[h]) ->
			certified++;
			assert(ENDING(h) != FORGED);
			assert((voters[h] & ~crashed[h]) != 0);
			for (k : 1 .. BLOCKS) {
				assert(k <= LENGTH(h) || !ENOUGH(signers[k]))
			}
		:: else
		fi
	}
	assert(certified <= 1)
}

#ifdef SIGNS_ON_AFTER_THE_ORDER
#define ON_OLD_CHAIN true
#else
#define ON_OLD_CHAIN (!ORDERED(i))
#endif

#ifdef A_LOST_END_GOES_UNNOTICED
#define NOTICE(i) skip
#else
#define NOTICE(i) lost = lost | BIT(i)
#endif

proctype node(byte i) {
end:	do
	:: d_step { ON_OLD_CHAIN && archive[i] < BLOCKS ->
		archive[i]++;
		signers[archive[i]] = signers[archive[i]] | BIT(i);
		check() }
	:: d_step { !ORDERED(i) && !(lost & BIT(i)) -> archive[i] = 0; lost = lost | BIT(i) }
	/* The archive's flag holds the highest height signed for, so the node knows of a lost end too. */
	:: d_step { !ORDERED(i) && archive[i] > 0 -> archive[i]--; NOTICE(i) }
	/* Catching up: a peer shows a certificate, and serves its block. */
	:: d_step { archive[i] < BLOCKS && ENOUGH(signers[archive[i] + 1]) -> archive[i]++ }
	:: d_step { !ORDERED(i) -> ordered = ordered | BIT(i) }
	od
}

#define OWN(i, x) (ORDERED(i) && LENGTH(x) == archive[i] && ENDING(x) == FIRST)
#if F == 1
#define OFFERED(x) (OWN(0, x) || OWN(1, x) || OWN(2, x))
#else
#define OFFERED(x) (OWN(0, x) || OWN(1, x) || OWN(2, x) || OWN(3, x) || OWN(4, x))
#endif

#ifdef WIPED_ARCHIVES_COUNT
#define INTACT(i) true
#else
#define INTACT(i) (!(lost & BIT(i)))
#endif
#if defined(VOTES_FOR_SHORTER_HISTORIES)
#define KEEPS(i, x) true
#elif defined(VOTES_ONLY_FOR_ITS_OWN)
#define KEEPS(i, x) OWN(i, x)
#else
#define KEEPS(i, x) (LENGTH(x) >= archive[i])
#endif
#ifdef NO_REPLAY
#define REPLAYS(x) true
#else
#define REPLAYS(x) (ENDING(x) != FORGED)
#endif
#ifdef NO_CHAIN
#define DECIDED(x) ENOUGH(voters[x])
#else
#define DECIDED(x) (picked == (x))
#endif

#define MAY_VOTE(i, x) (ORDERED(i) && INTACT(i) && KEEPS(i, x) && REPLAYS(x) && !(voters[x] & BIT(i)))
#define MAY_SIGN(i, x) (ORDERED(i) && DECIDED(x) && !(handover[x] & BIT(i)))
#ifdef VOTES_BEFORE_SAVING
#define SAVE(i, x) unsaved[x] = unsaved[x] | BIT(i)
#else
#define SAVE(i, x) skip
#endif

/* What node i may do about history x. A vote after the pick changes nothing, and is left out. */
#define STEPS(i, x) \
	:: d_step { picked == NONE && MAY_VOTE(i, x) -> voters[x] = voters[x] | BIT(i); SAVE(i, x) } \
	:: d_step { unsaved[x] & ~crashed[x] & BIT(i) -> crashed[x] = crashed[x] | BIT(i); check() } \
	:: d_step { MAY_SIGN(i, x) -> handover[x] = handover[x] | BIT(i); done = done | BIT(i); check() }

/* A step that happens whatever the liars do. */
#define DUE(i, x) (picked == NONE && OFFERED(x) && MAY_VOTE(i, x) || MAY_SIGN(i, x))

proctype history(byte x) {
end:	do
	STEPS(0, x) STEPS(1, x) STEPS(2, x)
#if F == 2
	STEPS(3, x) STEPS(4, x)
#endif
	:: d_step { picked == NONE && ENOUGH(voters[x]) -> picked = x }
	od
}

hidden byte j, due;

init {
	byte choice;
	atomic {
		select (choice : 0 .. HISTORIES - 1);
		watched[0] = choice;
		run history(0);
#if WATCHED == 2
		select (choice : 1 .. HISTORIES - 1);
		watched[1] = (watched[0] + choice) % HISTORIES;
		run history(1);
#endif
		for (choice : 0 .. HONEST - 1) { run node(choice) }
		choice = 0
	}
	/* At any moment: if every archive is intact, the longest is on offer, and only the liars could
	 * still act, then it is over. */
	d_step {
		due = lost || !OFFERED(0);
		for (j : 0 .. HONEST - 1) {
			due = due || !ORDERED(j) || archive[j] > LENGTH(0);
			for (h : 0 .. WATCHED - 1) {
				due = due || DUE(j, h) || picked == NONE && COUNT(voters[h]) == HONEST
			}
		}
		assert(due || COUNT(done) == HONEST)
	}
}
