/*
 * One version's floor copies, on BOXES boxes in three sites. model_test.go runs it:
 *
 *     spin -run -bfs -O1 -DSAFETY -DNOREDUCE custody.pml
 *
 * Every box may at any moment try to let its copy go, make a copy, or restart. Spin tries every
 * interleaving, so a box may be paused between any two steps for any time. A cut is an answer
 * that doesn't come. A migration is one box making a copy and another letting go; repair, and an
 * old disk's return, are a box making a copy. There is no clock, so answers never expire.
 *
 * Each of these takes one safeguard out, and Spin must then find the floor broken:
 *     -DCOUNT_THEN_DELETE   go on vouching while counting
 *     -DCOUNT_FIRST         step back after the count, not before
 *     -DNO_REREAD           vouch without hashing the copy again
 *     -DNO_SITES            count boxes, but not sites
 */
#ifndef BOXES
#define BOXES 5
#endif

/* Sets of boxes are bit masks. Boxes 0, 1 and 2 share a site; 3 and 4 have one each. */
#define BIT(b) (1 << (b))
#define IN(set, b) (((set) >> (b)) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))
#define WHOLE(set) (SIZE(set) >= 3 && ((set) >> 3) != 0)

byte files = 11;   /* boxes that have a file: at first 0, 1 and 3 */
byte intact = 11;  /* those whose file is right */
byte back;         /* boxes that have stepped back */
byte counting;     /* boxes between the start of a count and its end */
byte lost;         /* the box whose copy was lost or rotted, until that is repaired */

#ifdef NO_REREAD
#define VOUCHES(b) (IN(files, b) && !IN(back, b))
#else
#define VOUCHES(b) (IN(intact, b) && !IN(back, b))
#endif

#ifdef NO_SITES
#define ENOUGH(set) (SIZE(set) >= 3)
#else
#define ENOUGH(set) WHOLE(set)
#endif

/* The promise: but for the one disk that failed, the floor is whole. Letting go never adds to a loss. */
#define PROMISE WHOLE(intact | lost)

inline finish() {
	back = back & ~BIT(_pid);
	counting = counting & ~BIT(_pid);
	witnesses = 0
}

active [BOXES] proctype box() {
	byte witnesses;
	do
	:: d_step { /* make a copy, or write over a rotten one */
		!IN(counting, _pid) && !IN(intact, _pid) ->
		files = files | BIT(_pid);
		intact = intact | BIT(_pid)
	}
	:: d_step { /* step back, and begin to count */
		!IN(counting, _pid) && IN(files, _pid) ->
		counting = counting | BIT(_pid);
#if !defined(COUNT_THEN_DELETE) && !defined(COUNT_FIRST)
		back = back | BIT(_pid)
#endif
	}
	/* The witnesses answer in any order. An answer is made at one moment, and used at a later one. */
	:: d_step { IN(counting, _pid) && _pid != 0 && VOUCHES(0) && !ENOUGH(witnesses) -> witnesses = witnesses | BIT(0) }
	:: d_step { IN(counting, _pid) && _pid != 1 && VOUCHES(1) && !ENOUGH(witnesses) -> witnesses = witnesses | BIT(1) }
	:: d_step { IN(counting, _pid) && _pid != 2 && VOUCHES(2) && !ENOUGH(witnesses) -> witnesses = witnesses | BIT(2) }
	:: d_step { IN(counting, _pid) && _pid != 3 && VOUCHES(3) && !ENOUGH(witnesses) -> witnesses = witnesses | BIT(3) }
	:: d_step { IN(counting, _pid) && _pid != 4 && VOUCHES(4) && !ENOUGH(witnesses) -> witnesses = witnesses | BIT(4) }
#ifdef COUNT_FIRST
	:: d_step { ENOUGH(witnesses) && !IN(back, _pid) -> back = back | BIT(_pid) }
#endif
	:: d_step { /* delete this box's own copy */
#ifdef COUNT_FIRST
		IN(back, _pid) &&
#endif
		ENOUGH(witnesses) ->
		files = files & ~BIT(_pid);
		intact = intact & ~BIT(_pid);
		finish();
		assert(PROMISE)
	}
	:: d_step { /* give up, or restart: stepping back is kept only in memory */
		IN(counting, _pid) -> finish()
	}
	:: d_step { /* the copy rots, unnoticed */
		lost == 0 && IN(intact, _pid) ->
		lost = BIT(_pid);
		intact = intact & ~BIT(_pid)
	}
	:: d_step { /* the disk is lost, and the box restarts */
		lost == 0 && IN(intact, _pid) ->
		lost = BIT(_pid);
		files = files & ~BIT(_pid);
		intact = intact & ~BIT(_pid);
		finish()
	}
	:: d_step { /* the loss is made good, and no count from before it is open: another disk may now fail */
		_pid == 0 && lost != 0 && counting == 0 && WHOLE(intact) -> lost = 0
	}
	od
}
