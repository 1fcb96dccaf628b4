/*
 * The ledger's names for one version's holders, through moves and repairs. model_test.go runs it as it runs custody.pml,
 * which shows that the floor keeps its two sites too. This shows that three copies remain, that every box knows their
 * names, and that a reader who follows the names finds one.
 *
 * A move is: the destination is named; it makes a copy; the name spreads; the old holder steps back, counts, deletes
 * and resigns. A repair makes its copy first, and is named later or never. Here any box may take any of those steps
 * at any moment. A resignation may be held up for any time on its way to the leader, or be lost.
 *
 * Each of these takes one step or safeguard out, and Spin must then find the promise in brackets broken:
 *     -DUNNAMED_WITNESS     the destination is not recorded: a named holder gives way to any copy   (all_named)
 *     -DEMPTY_WITNESS       it makes no copy: its name is taken for one                             (floor_whole)
 *     -DNO_WAIT             its name is not given time to spread                                    (all_named)
 *     -DNO_STEP_BACK        the old holder goes on vouching while it counts                         (floor_whole)
 *     -DRESIGN_FIRST        it resigns while it has its copy                                        (all_named)
 *     -DRESIGNING_WITNESS   it gives way to a box whose resignation may still be recorded           (all_named)
 *     -DNO_POINTER          it doesn't point to its successor                                       (reader_has_a_name)
 *     -DSLOW_READER         any number of copies go during one search, and not just one             (reader_has_a_name)
 */
#define BOXES 4

#define BIT(b) (1 << (b))
#define IN(set, b) (((set) >> (b)) & 1)
#define WHOLE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) >= 3)

byte intact = 7;  /* boxes that have a copy: at first 0, 1 and 2 */
byte named = 7;   /* boxes that the leader's catalogue names */
byte spread = 7;  /* those of them that every box has heard of */
byte resigning;   /* boxes whose resignation is on its way */
byte back;        /* boxes that have stepped back, and are counting */
byte lost;        /* the one box that has had a fault, until that is made good */
byte unasked;     /* the names that the reader has yet to ask, or none if it is not searching */
bool overtaken;   /* a copy has gone since it was given them */

#if defined(UNNAMED_WITNESS)
#define FOUND(b) true
#elif defined(NO_WAIT)
#define FOUND(b) (IN(named, b) && !IN(resigning, b))
#elif defined(RESIGNING_WITNESS)
#define FOUND(b) IN(spread, b)
#else
#define FOUND(b) (IN(spread, b) && !IN(resigning, b))
#endif

#if defined(EMPTY_WITNESS)
#define VOUCHES(b) (!IN(back, b))
#elif defined(NO_STEP_BACK)
#define VOUCHES(b) (IN(intact, b) && b != _pid)
#else
#define VOUCHES(b) (IN(intact, b) && !IN(back, b))
#endif

#define WITNESS(b) (IN(back, _pid) && VOUCHES(b) && (FOUND(b) || !IN(named, _pid)))

/* A search takes a few round trips, and a move 10 s. A reader that is overtaken more often may have to search again. */
#ifdef SLOW_READER
#define MAY_GO true
#else
#define MAY_GO (!overtaken)
#endif

/* The promises have names, so that Spin says which was broken. */
bool floor_whole = true;
bool all_named = true;
bool reader_has_a_name = true;

/* But for the one fault there are three copies, and every box knows three names that have one. */
inline check() {
	floor_whole = WHOLE(intact | lost);
	assert(floor_whole);
	all_named = WHOLE((intact & spread) | lost);
	assert(all_named)
}

inline lose_copy() {
	intact = intact & ~BIT(_pid);
	overtaken = (unasked != 0)
}

inline finish() {
	back = back & ~BIT(_pid);
	witnesses = 0
}

active [BOXES] proctype box() {
	byte witnesses;
	do
	:: d_step { /* be named. That voids every resignation that was signed before it. */
		!IN(named, _pid) && !IN(back, _pid) ->
		named = named | BIT(_pid);
		resigning = 0
	}
	:: d_step { IN(named, _pid) && !IN(spread, _pid) -> spread = spread | BIT(_pid) }
	:: d_step { !IN(intact, _pid) -> intact = intact | BIT(_pid) }
	:: d_step { IN(intact, _pid) && !IN(back, _pid) -> back = back | BIT(_pid) }
	:: d_step { WITNESS(0) -> witnesses = witnesses | BIT(0) }
	:: d_step { WITNESS(1) -> witnesses = witnesses | BIT(1) }
	:: d_step { WITNESS(2) -> witnesses = witnesses | BIT(2) }
	:: d_step { WITNESS(3) -> witnesses = witnesses | BIT(3) }
	:: d_step { /* delete this box's own copy */
		WHOLE(witnesses) && MAY_GO ->
		lose_copy();
		finish();
		check()
	}
	:: d_step { IN(back, _pid) -> finish() } /* give up, or restart */
	:: d_step { /* sign a resignation */
#ifndef RESIGN_FIRST
		!IN(intact, _pid) &&
#endif
		IN(named, _pid) && !IN(resigning, _pid) -> resigning = resigning | BIT(_pid)
	}
	:: d_step { /* it is recorded, and some box hears of that at once */
		IN(resigning, _pid) ->
		resigning = resigning & ~BIT(_pid);
		named = named & ~BIT(_pid);
		spread = spread & ~BIT(_pid);
		check()
	}
	:: d_step { IN(resigning, _pid) -> resigning = resigning & ~BIT(_pid) } /* it expires */
	:: d_step { /* a fault: the disk is lost */
		lost == 0 && IN(intact, _pid) && MAY_GO ->
		lost = BIT(_pid);
		lose_copy();
		finish()
	}
	:: d_step { /* a fault: the name is lost, as when a box restarts and forgets a resignation that is still on its way */
		lost == 0 && IN(named, _pid) ->
		lost = BIT(_pid);
		named = named & ~BIT(_pid);
		spread = spread & ~BIT(_pid);
		resigning = resigning & ~BIT(_pid);
		finish()
	}
	:: d_step { /* the fault is made good, and no count from before it is open */
		_pid == 0 && lost != 0 && back == 0 && WHOLE(intact & spread & ~resigning) -> lost = 0
	}
	od
}

/*
 * The reader has one name, of any age. Any box would do, so it is the last. If that has no copy it points
 * to the names that it knows, and the reader asks those one at a time, while the boxes go on.
 */
#define FIRST (BOXES - 1)
#define LOWEST(set) ((set) & -(set))

active proctype reader() {
	do
	:: d_step {
		unasked == 0 && !IN(intact, FIRST) ->
#ifndef NO_POINTER
		unasked = spread & ~BIT(FIRST);
#endif
		reader_has_a_name = (unasked != 0);
		assert(reader_has_a_name)
	}
	:: d_step { /* the next has the copy */
		intact & LOWEST(unasked) ->
		unasked = 0;
		overtaken = false
	}
	:: d_step { /* or has not */
		unasked != 0 && !(intact & LOWEST(unasked)) ->
		unasked = unasked & ~LOWEST(unasked);
		reader_has_a_name = (unasked != 0);
		assert(reader_has_a_name)
	}
	od
}
