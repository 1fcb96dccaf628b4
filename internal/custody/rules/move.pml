/*
 * The ledger's names for one version's holders, through moves and repairs. model_test.go runs it as it runs custody.pml,
 * which shows that three copies remain. This shows that readers, who ask only the names, can find three.
 *
 * A move is: the destination is named; it makes a copy; the name spreads; the old holder steps back, counts, deletes
 * and resigns. A repair makes its copy first, and is named later or never. Here any box may take any of those steps
 * at any moment. A resignation may be held up for any time on its way to the leader, or be lost.
 *
 * Each of these takes one safeguard out, and Spin must then find a copy hidden:
 *     -DUNNAMED_WITNESS     a named holder gives way to a copy that is not named
 *     -DNO_WAIT             it gives way to a name that has yet to spread
 *     -DRESIGNING_WITNESS   it gives way to a box whose resignation may still be recorded
 *     -DRESIGN_FIRST        a box resigns while it has its copy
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

#if defined(UNNAMED_WITNESS)
#define FOUND(b) true
#elif defined(NO_WAIT)
#define FOUND(b) (IN(named, b) && !IN(resigning, b))
#elif defined(RESIGNING_WITNESS)
#define FOUND(b) IN(spread, b)
#else
#define FOUND(b) (IN(spread, b) && !IN(resigning, b))
#endif

#define WITNESS(b) (IN(back, _pid) && IN(intact, b) && !IN(back, b) && (FOUND(b) || !IN(named, _pid)))

/* The promise: but for the one fault, every box knows three names that have a copy. */
#define PROMISE WHOLE((intact & spread) | lost)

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
		WHOLE(witnesses) ->
		intact = intact & ~BIT(_pid);
		finish();
		assert(PROMISE)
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
		assert(PROMISE)
	}
	:: d_step { IN(resigning, _pid) -> resigning = resigning & ~BIT(_pid) } /* it expires */
	:: d_step { /* a fault: the disk is lost */
		lost == 0 && IN(intact, _pid) ->
		lost = BIT(_pid);
		intact = intact & ~BIT(_pid);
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
