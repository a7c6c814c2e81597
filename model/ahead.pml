/*
 * The bound on how far consensus runs ahead of certificates, with three honest nodes and a liar.
 *
 * A node applies a block only within AHEAD of the highest certificate that it has stored, or up to one that
 * it has heard of. It votes only when it has applied all that is decided. A node that restarts no longer
 * answers reminders about the blocks that it holds a certificate for. It tells of those only in its news, every GAP blocks.
 *
 * "Fate" is the environment, which takes every step that may or may not happen. It has the liar help to decide or certify, for whom it likes, or show a
 * certificate that only it has; and it restarts nodes. It must hold that few blocks lack a certificate on an
 * honest disk, and that the honest nodes reach the last height by themselves once fate stops.
 *
 * holds: -DAHEAD=2 -DGAP=2
 * fails: -DAHEAD=2 -DGAP=2 -DNO_BOUND
 * fails: -DAHEAD=2 -DGAP=2 -DNEWS_DOES_NOT_COUNT
 * fails: -DAHEAD=2 -DGAP=2 -DNEWS_IS_NOT_STORED
 * fails: -DAHEAD=2 -DGAP=3
 */
#define LAST 4

byte decided;
byte applied[3];
byte certified[3];  /* its highest certificate */
byte heard[3];      /* the highest in its peers' news */
byte forgotten[3];  /* its highest certificate when it last started */
byte highest;       /* that any honest node has stored */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define REACHED(h) ((applied[0] >= (h)) + (applied[1] >= (h)) + (applied[2] >= (h)))
#define VOTES(j, h) (forgotten[j] < (h) && (h) <= applied[j])
#define SHOWS(j, h) (forgotten[j] < (h) && (h) == certified[j])

#if defined(NO_BOUND)
#define HAS_ROOM(i) true
#elif defined(NEWS_DOES_NOT_COUNT)
#define HAS_ROOM(i) (applied[i] < certified[i] + AHEAD)
#elif defined(NEWS_IS_NOT_STORED)
#define HAS_ROOM(i) (applied[i] < MAX(certified[i], heard[i]) + AHEAD)
#else
#define HAS_ROOM(i) (applied[i] < MAX(certified[i] + AHEAD, heard[i]))
#define STORES_NEWS
#endif

#define CERTIFY(i) certified[i] = applied[i]; highest = MAX(highest, applied[i])
#define NEWS(i, j) :: d_step { certified[j] >= heard[i] + GAP -> heard[i] = certified[j] }

proctype node(byte i) {
end:	do
	:: d_step { decided < LAST && REACHED(decided) == 3 -> decided++ }
	:: d_step { applied[i] < decided && HAS_ROOM(i) -> applied[i]++; assert(applied[i] <= highest + AHEAD) }
	:: d_step { certified[i] < applied[i] &&
		(VOTES(0, applied[i]) && VOTES(1, applied[i]) && VOTES(2, applied[i]) ||
		 SHOWS(0, applied[i]) || SHOWS(1, applied[i]) || SHOWS(2, applied[i])) -> CERTIFY(i) }
#ifdef STORES_NEWS
	:: d_step { certified[i] < heard[i] && heard[i] <= applied[i] -> certified[i] = heard[i]; highest = MAX(highest, heard[i]) }
#endif
	NEWS(i, (i + 1) % 3)
	NEWS(i, (i + 2) % 3)
	od
}

#define FATE(i) \
	:: d_step { certified[i] < applied[i] && REACHED(applied[i]) >= 2 -> CERTIFY(i) } \
	:: d_step { heard[i] < decided && REACHED(decided) >= 2 -> heard[i] = decided } \
	:: d_step { forgotten[i] < certified[i] -> forgotten[i] = certified[i] }

init {
	atomic { run node(0); run node(1); run node(2) }
	do
	:: d_step { decided < LAST && REACHED(decided) >= 2 -> decided++ }
	FATE(0) FATE(1) FATE(2)
	:: break
	od
	timeout -> assert(REACHED(LAST) == 3)
}
