/*
 * One version's copies on the trusted boxes. model_test.go runs it as it runs custody.pml, which shows how the floor stays whole.
 * This shows that neither way of deleting leaves the trusted boxes with copies in fewer than two sites: dropping a surplus kept
 * copy (Keeper.letGo), and letting a floor copy go (Repairer.letGo, with Keeper.Retire).
 *
 * A box may have a copy of each kind, and be letting both go at once. Ordinary boxes may say anything, so here a floor copy needs
 * no witness at all. There is no clock. Every keeper has room, and no disk fails: custody.pml has rot and loss.
 *
 * Each of these takes one safeguard out, and Spin must then find fewer than two sites:
 *     -DNO_STEP_BACK      a kept copy goes on vouching while its box counts
 *     -DLEAVING_WITNESS   a floor copy that has stepped back is a witness for a kept one
 *     -DNO_SITES          boxes are counted, but not sites
 *     -DNO_RETAIN         a floor copy goes without becoming a kept one
 *     -DNAMES_SUFFICE     it goes so if two other trusted boxes are named, though they have not vouched
 *     -DNO_RENEWAL        a floor copy that becomes a kept one doesn't call off a count for the one that is there
 *     -DCHECK_THEN_DELETE it can do so between that count's last check and its deletion
 */
#define BOXES 3

/* Sets of boxes are bit masks. Each box has a site of its own, unless isShared puts 0 and 1 in one. */
#define BIT(b) (1 << (b))
#define IN(set, b) (((set) >> (b)) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2))
#define TWO_SITES(set) (SIZE(set) >= 2 && (!isShared || IN(set, 2)))

bool isShared;
byte floor = 1;  /* boxes with a floor copy: at first 0 */
byte kept = 4;   /* boxes with a kept copy: at first 2 */
byte leaving;    /* boxes whose floor copy has stepped back */
byte dropping;   /* boxes whose kept copy has */

#define FLOOR_VOUCHES(b) IN(floor & ~leaving, b)

#if defined(LEAVING_WITNESS)
#define VOUCHES(b) IN(floor | (kept & ~dropping), b)
#elif defined(NO_STEP_BACK)
#define VOUCHES(b) (FLOOR_VOUCHES(b) || (IN(kept, b) && b != _pid))
#else
#define VOUCHES(b) (FLOOR_VOUCHES(b) || IN(kept & ~dropping, b))
#endif

#ifdef NO_SITES
#define ENOUGH(set) (SIZE(set) >= 2)
#else
#define ENOUGH(set) TWO_SITES(set)
#endif

#if defined(NO_RETAIN)
#define MAY_LEAVE true
#elif defined(NAMES_SUFFICE)
#define MAY_LEAVE (retained || TWO_SITES(floor & ~BIT(_pid)))
#else
#define MAY_LEAVE (retained || TWO_SITES(holders))
#endif

/* The promise: two sites have a copy. */
#define PROMISE TWO_SITES(floor | kept)

inline end_drop() {
	dropping = dropping & ~BIT(_pid);
	witnesses = 0;
	renewed = false;
	checked = false
}

inline end_leave() {
	leaving = leaving & ~BIT(_pid);
	holders = 0;
	retained = false
}

/* Only enough witnesses are asked, and none once the count is bound to fail. */
#define ASKS (IN(dropping, _pid) && !renewed && !ENOUGH(witnesses))
#define COUNTS (IN(leaving, _pid) && !retained)

active [BOXES] proctype box() {
	byte witnesses; /* for the kept copy's going */
	byte holders;   /* trusted ones among the witnesses for the floor copy's */
	bool retained, renewed, checked;
	do
	:: d_step { _pid == 0 && floor == 1 && kept == 4 && (leaving | dropping) == 0 -> isShared = true } /* only at the start */
	:: d_step { !IN(floor, _pid) -> floor = floor | BIT(_pid) }
	:: d_step { !IN(kept | floor, _pid) -> kept = kept | BIT(_pid) }

	/* A surplus kept copy: step back, count, and delete. The box's own floor copy may be a witness. */
	:: d_step { IN(kept & ~dropping, _pid) -> dropping = dropping | BIT(_pid) }
	:: d_step { ASKS && VOUCHES(0) -> witnesses = witnesses | BIT(0) }
	:: d_step { ASKS && VOUCHES(1) -> witnesses = witnesses | BIT(1) }
	:: d_step { ASKS && VOUCHES(2) -> witnesses = witnesses | BIT(2) }
#ifdef CHECK_THEN_DELETE
	:: d_step { ENOUGH(witnesses) && !renewed -> checked = true }
#endif
	:: d_step {
		checked || (ENOUGH(witnesses) && !renewed) ->
		kept = kept & ~BIT(_pid);
		end_drop();
		assert(PROMISE)
	}
	:: d_step { IN(dropping, _pid) -> end_drop() } /* give up, or restart */

	/* A floor copy: step back, count, become a kept copy unless two trusted holders have vouched, and delete. */
	:: d_step { IN(floor & ~leaving, _pid) -> leaving = leaving | BIT(_pid) }
	:: d_step { COUNTS && FLOOR_VOUCHES(0) -> holders = holders | BIT(0) }
	:: d_step { COUNTS && FLOOR_VOUCHES(1) -> holders = holders | BIT(1) }
	:: d_step { COUNTS && FLOOR_VOUCHES(2) -> holders = holders | BIT(2) }
	:: d_step {
		COUNTS ->
		kept = kept | BIT(_pid);
#ifndef NO_RENEWAL
		renewed = IN(dropping, _pid);
		witnesses = 0;
#endif
		holders = 0;
		retained = true
	}
	:: d_step {
		IN(leaving, _pid) && MAY_LEAVE ->
		floor = floor & ~BIT(_pid);
		end_leave();
		assert(PROMISE)
	}
	:: d_step { IN(leaving, _pid) -> end_leave() } /* give up, or restart */
	od
}
