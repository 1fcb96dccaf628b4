/*
 * One copyset's names, through repairs, drains and moves. model_test.go runs it as it runs custody.pml, which adds
 * sites and lost disks. This shows that three copies remain, and that both the leader and the slowest reader know their names.
 *
 * The leader may give the copyset any three holders at any moment, as it does when it records a silence or a return.
 * Whoever loses its place is a former holder until it has said that it is empty. Each box hears of a change at any later time.
 * Any box may make a copy at any moment, as a stand-in does with no leader. Word that a box is empty may be held up, or lost.
 *
 * Each of these takes one step or safeguard out, and Spin must then find the promise in brackets broken:
 *     -DEMPTY_WITNESS       a holder's name is taken for its copy                               (floor_whole)
 *     -DNO_STEP_BACK        a box goes on vouching while it counts                              (floor_whole)
 *     -DUNNAMED_WITNESS     any copy is a witness, even a stand-in's that was never recorded    (all_named)
 *     -DVACATE_FIRST        a former holder says that it is empty while it has its copy         (all_named)
 *     -DLATE_VACATION       its word still counts after the holders have changed again          (all_named)
 *     -DNO_WAIT             new holders are not given time to become known                      (readers_know_them)
 */
#define BOXES 4
#define ALL 15

#define BIT(b) (1 << (b))
#define IN(set, b) (((set) >> (b)) & 1)
#define WHOLE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) >= 3)

byte intact = 7;        /* boxes that have a copy: at first 0, 1 and 2 */
byte holders = 7;       /* in the leader's catalogue */
byte former;
byte believing = 7;     /* boxes that are holders by their own catalogues */
byte current = ALL;     /* boxes that have heard of the latest change */
byte waited = ALL;      /* boxes whose view has had time to reach every reader */
byte known = 7;         /* the names that the slowest reader has */
byte vacating;          /* boxes whose word that they are empty is on its way */
byte back;              /* boxes that have stepped back, and are counting */

#if defined(EMPTY_WITNESS)
#define VOUCHES(b) (!IN(back, b))
#elif defined(NO_STEP_BACK)
#define VOUCHES(b) (IN(intact, b) && b != _pid)
#else
#define VOUCHES(b) (IN(intact, b) && !IN(back, b))
#endif

/* Only the holders are asked, and each answers only if its own catalogue makes it one. */
#ifdef UNNAMED_WITNESS
#define WITNESS(b) (IN(back, _pid) && VOUCHES(b))
#define IS_SURPLUS true
#else
#define WITNESS(b) (IN(back, _pid) && VOUCHES(b) && IN(believing, b))
#define IS_SURPLUS (!IN(believing, _pid))
#endif

#ifdef NO_WAIT
#define HAS_WAITED true
#else
#define HAS_WAITED IN(waited, _pid)
#endif

/* The promises have names, so that Spin says which was broken. */
bool floor_whole = true;
bool all_named = true;
bool readers_know_them = true;

inline check() {
	floor_whole = WHOLE(intact);
	assert(floor_whole);
	all_named = WHOLE(intact & (holders | former));
	assert(all_named);
	readers_know_them = WHOLE(intact & known);
	assert(readers_know_them)
}

inline finish() {
	back = back & ~BIT(_pid);
	witnesses = 0
}

active [BOXES] proctype box() {
	byte witnesses;
	do
	:: d_step { /* the leader gives this box's place to the other */
		IN(holders, _pid) ->
		holders = ALL & ~BIT(_pid);
		former = BIT(_pid);
#ifndef LATE_VACATION
		vacating = 0;
#endif
		current = 0
	}
	:: d_step { /* hear of the present holders */
		!IN(current, _pid) ->
		believing = (believing & ~BIT(_pid)) | (holders & BIT(_pid));
		current = current | BIT(_pid);
		waited = (waited & ~BIT(_pid)) | believing
	}
	:: d_step { /* wait until every reader has. Readers are promised nothing if a box is still behind by then, or an older count is open. */
		IN(current, _pid) && !IN(waited, _pid) ->
		known = (current == ALL && back == 0 -> holders | former : ALL);
		waited = waited | BIT(_pid)
	}
	:: d_step { !IN(intact, _pid) && !IN(back, _pid) -> intact = intact | BIT(_pid) }
	:: d_step { IN(intact, _pid) && !IN(back, _pid) && IS_SURPLUS && HAS_WAITED -> back = back | BIT(_pid) }
	:: d_step { WITNESS(0) -> witnesses = witnesses | BIT(0) }
	:: d_step { WITNESS(1) -> witnesses = witnesses | BIT(1) }
	:: d_step { WITNESS(2) -> witnesses = witnesses | BIT(2) }
	:: d_step { WITNESS(3) -> witnesses = witnesses | BIT(3) }
	:: d_step { /* delete this box's own copy */
		WHOLE(witnesses) ->
		intact = intact & ~BIT(_pid);
		finish();
		check()
	}
	:: d_step { IN(back, _pid) -> finish() } /* give up, or restart */
	:: d_step { /* say that it is empty */
#ifndef VACATE_FIRST
		!IN(intact, _pid) &&
#endif
		IN(current, _pid) && IN(former, _pid) && !IN(vacating, _pid) -> vacating = vacating | BIT(_pid)
	}
	:: d_step { /* the leader records that */
		IN(vacating, _pid) ->
		vacating = vacating & ~BIT(_pid);
		former = former & ~BIT(_pid);
		check()
	}
	od
}
