/*
 * One handover, from the stewards' order until the new committee is at work.
 *
 * The old committee is 2F+1 honest nodes and F liars. The new one keeps the liars, and
 * has a newcomer in place of the last honest node. So it works only if all its honest
 * nodes take part. The engine is taken on trust: it decides one block at a height.
 *
 * "Fate" is the environment, which takes every step that may or may not happen. It has the liars help or tell whom they like, restarts
 * any node at any step as often as it likes, and at some point stops. Once nothing more can
 * happen, the handover must have finished. If the newcomer never ran, it must not have begun.
 *
 * holds: -DF=1
 * holds: -DF=2
 * fails: -DF=1 -DCERTIFICATE_WITHOUT_HANDOVER
 * fails: -DF=2 -DCERTIFICATE_WITHOUT_HANDOVER
 * fails: -DF=1 -DCERTIFICATE_SAVED_FIRST
 * fails: -DF=1 -DSLOWEST_PEER_UNHEARD
 * fails: -DF=1 -DNO_CLEARANCES
 */

#define QUORUM   (2 * F + 1)
#define LEAVER   (2 * F)
#define NEWCOMER (2 * F + 1)
#define OLD      ((1 << QUORUM) - 1)
#define NEW      (((1 << LEAVER) - 1) | (1 << NEWCOMER))

/* Sets of honest nodes, one bit each. */
#define IN(set, i)    ((set) & (1 << (i)))
#define ADD(set, i)   set = set | (1 << (i))
#define DROP(set, i)  set = set & ~(1 << (i))
#define SIZE(s)       ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1))

/* On a node's disk: the handover's block, that block's certificate, and the handover. */
byte block, certificate, handover;
/* In its memory. A node that is in neither committee's session is catching up, or has retired. */
byte oldTerm, newTerm, voting;
/* On the wire, where liars can keep it. */
byte cleared, voted;
bool decided, newcomerRuns, newcomerCaughtUp;

#define LIARS_HAVE_CERTIFICATE (SIZE(voted) + F >= QUORUM)

#ifdef NO_CLEARANCES
#define CLEARED(liars) true
#else
#define CLEARED(liars) (decided || SIZE(cleared) + liars >= QUORUM)
#endif

#ifdef SLOWEST_PEER_UNHEARD
#define AUDIBLE (handover & ~1)
#else
#define AUDIBLE handover
#endif

inline leaveTerm(i) { DROP(oldTerm, i); DROP(newTerm, i); DROP(voting, i) }

/* Saving a handover's certificate writes two files. A crash can fall between them, and leave only the first. */
inline certify(i) { ADD(handover, i); ADD(certificate, i); leaveTerm(i) }

inline crashInCertify(i) {
#ifdef CERTIFICATE_SAVED_FIRST
	ADD(certificate, i);
#else
	ADD(handover, i);
#endif
	leaveTerm(i)
}

/* Once the liars have a certificate, it no longer matters who else has voted. */
inline vote(i) { ADD(voting, i); ADD(voted, i); voted = (LIARS_HAVE_CERTIFICATE -> OLD : voted) }

inline decide(i) { decided = true; cleared = 0; ADD(block, i) }

inline invariants() {
	assert(!decided || newcomerCaughtUp);
	assert(!handover || SIZE(block) > F);
	assert((newTerm & block & handover) == newTerm)
}

proctype node(byte i) {
end:
	do
	/* Catching up. */
	:: d_step { i == NEWCOMER && newcomerRuns && !newcomerCaughtUp && oldTerm -> newcomerCaughtUp = true }
	:: d_step { IN(OLD & ~oldTerm & ~handover, i) -> ADD(oldTerm, i) }
	:: d_step { IN(handover & ~oldTerm & ~block, i) && block -> ADD(block, i) }
	:: d_step { IN(NEW & handover & block & ~oldTerm & ~newTerm, i) -> ADD(newTerm, i); invariants() }

	/* The old committee's session: a clearance, the engine, and the outcome's vote, which is repeated until there is a certificate. */
	:: d_step { IN(oldTerm & ~cleared, i) && !decided && newcomerCaughtUp -> ADD(cleared, i) }
	:: d_step { IN(oldTerm & ~block, i) && (oldTerm == OLD && CLEARED(0) || oldTerm & block) -> decide(i); invariants() }
	:: d_step { IN(oldTerm & block & ~certificate & ~voting, i) -> vote(i) }
	:: d_step { IN(voting & ~certificate & ~handover, i) && voting == OLD -> certify(i); invariants() }
	:: d_step { IN(oldTerm & handover, i) -> leaveTerm(i) }

	/* News from an honest peer, in any state. */
	:: d_step { !IN(handover, i) && AUDIBLE && (i != NEWCOMER || newcomerRuns) -> ADD(handover, i) }
	od
}

#ifdef CERTIFICATE_WITHOUT_HANDOVER
#define TAKE_CERTIFICATE(i) ADD(certificate, i)
#else
#define TAKE_CERTIFICATE(i) certify(i)
#endif

#define FATE(i) \
	:: d_step { IN(oldTerm | newTerm, i) -> leaveTerm(i) } \
	:: d_step { IN(oldTerm & ~block, i) && (decided || SIZE(oldTerm) + F >= QUORUM && CLEARED(F)) -> decide(i); invariants() } \
	:: d_step { IN(voting & ~certificate & ~handover, i) && LIARS_HAVE_CERTIFICATE -> certify(i); invariants() } \
	:: d_step { !IN(oldTerm | certificate | handover, i) && LIARS_HAVE_CERTIFICATE -> ADD(block, i); TAKE_CERTIFICATE(i); invariants() } \
	:: d_step { IN(block & ~certificate & ~handover, i) && LIARS_HAVE_CERTIFICATE -> crashInCertify(i); invariants() } \
	:: d_step { !IN(handover, i) && LIARS_HAVE_CERTIFICATE -> ADD(handover, i); invariants() }

init {
	byte i;
	atomic {
		if :: newcomerRuns = true :: skip fi;
		for (i : 0 .. NEWCOMER) { run node(i) }
	}
	/* For each node: a restart; the liars' votes in the engine; their votes for the outcome;
	 * the block with its certificate but no handover, as it catches up; a crash as it saves
	 * the two; and the handover. */
	do
	FATE(0) FATE(1) FATE(2) FATE(3)
#if F == 2
	FATE(4) FATE(5)
#endif
	:: cleared -> cleared = 0 /* they lapse */
	:: break
	od;
	timeout;
	assert((newcomerRuns -> newTerm == NEW && !oldTerm : oldTerm == OLD && !decided))
}
