package repair

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// The rest between passes doubles while they move nothing, and starts again when the roster changes.
	shortestBalanceRest = 30 * time.Second
	longestBalanceRest  = 30 * time.Minute
	// A pass offers copies from so many copysets, each to so many boxes. That bounds what it costs to be refused.
	copysetsPerPass      = 16
	recipientsPerCopyset = 6
	// After the roster changes, the ceiling rises to its full height in so many passes, so that the emptiest boxes fill first and the
	// givers empty together. At full height at once, the first givers go far below the level, and fill the boxes that the last need.
	ceilingSteps = 4
	// settlingTime keeps a copy that placement has brought near its readers from being sent straight on.
	settlingTime = time.Hour
	// shedAfter leaves an operator time to see that a box is full, and to put a mistyped limit right, before anything is moved.
	shedAfter = 30 * time.Second
	// refusalsPerShedding ends a pass, so that it costs little to be over the limit where no other box has room.
	refusalsPerShedding = 16
)

// A pair is the two other holders of some versions, in order.
type pair [custody.FloorBoxes - 1]roster.Box

// balance keeps this box's disk from being much fuller than others'. It never learns how full they are:
// it offers them copies, and they refuse any that would take them past its ceiling.
func (rp *Repairer) balance(ctx context.Context) {
	var pace custody.Pace // apart from that of repairs, which must not wait for this
	var members *roster.Roster
	rest := shortestBalanceRest
	rested := time.Duration(0)
	step := 0
	for sleep.For(ctx, shortestBalanceRest/2+rand.N(shortestBalanceRest)) {
		rp.shed(ctx, &pace)
		if now := rp.cfg.Ledger.Roster(); now != members {
			members = now
			rest = shortestBalanceRest
			step = 0
		}
		rested += shortestBalanceRest
		if rested < rest || rp.ceiling() == 0 || rp.draining.Load() > 0 {
			continue
		}
		step = min(step+1, ceilingSteps)
		ceiling := func() int { return rp.ceiling() * step / ceilingSteps }
		rested = 0
		rest = min(2*rest, longestBalanceRest)
		if rp.balanceOnce(ctx, members, ceiling, &pace) || step < ceilingSteps {
			rest = shortestBalanceRest
		}
	}
}

// shed hands on as many copies as the box has beyond its --disk-mb, which may have been lowered.
func (rp *Repairer) shed(ctx context.Context, pace *custody.Pace) {
	isOver := func() bool { return rp.cfg.Floor.Excess() > rp.leavingBytes.Load() && rp.draining.Load() == 0 }
	if !isOver() || time.Since(rp.started) < shedAfter {
		return
	}
	var leaving errgroup.Group
	leaving.SetLimit(maxLeaving)
	defer leaving.Wait()
	all := rp.holdings()
	refusals := 0
	for _, h := range sample(all, len(all)) {
		if !isOver() || refusals == refusalsPerShedding || ctx.Err() != nil {
			return
		}
		m, err := rp.beginMove(ctx, h.record(), migrationFillPercent, rp.standIns)
		if err != nil {
			refusals++
			continue
		}
		refusals = 0
		rp.finishAtPace(ctx, m, pace, &leaving)
	}
}

// ceiling is how full, in percent, another box may get by taking this one's copies. It is zero if there is nothing to give.
func (rp *Repairer) ceiling() int {
	usage := rp.cfg.Floor.Usage()
	return custody.Ceiling(usage.Floor-rp.leavingBytes.Load(), usage.Limit)
}

// balanceOnce is one pass. It gives a box that takes a copyset's copy the rest of them too, until it refuses one.
func (rp *Repairer) balanceOnce(ctx context.Context, members *roster.Roster, ceiling func() int, pace *custody.Pace) (moved bool) {
	var leaving errgroup.Group
	leaving.SetLimit(maxLeaving)
	defer leaving.Wait()
	movable := rp.movable(members)
	if len(movable) == 0 {
		return false // without working out the family, which takes 18 ms among 4,000 boxes
	}
	family := custody.NewFamily(members)
	self, _ := members.Lookup(rp.self.Box)
	for _, others := range sample(slices.Collect(maps.Keys(movable)), copysetsPerPass) {
		first, firstEnrolled := members.Lookup(others[0])
		second, secondEnrolled := members.Lookup(others[1])
		if !firstEnrolled || !secondEnrolled {
			continue
		}
		left := sample(movable[others], len(movable[others]))
		for _, recipient := range sample(family.Recipients(rp.self.Box, []roster.Member{first, second}), recipientsPerCopyset) {
			for len(left) > 0 && rp.give(ctx, left[0], recipient, family.CeilingAt(recipient, self, ceiling()), pace, &leaving) {
				left = left[1:]
				moved = true
			}
		}
	}
	return moved
}

// movable groups by their other holders the copies whose floors are whole and quiet. Unless boxes have come or gone, what
// a bulk publish left uneven is left for a while to later publishes, which level it at no cost.
func (rp *Repairer) movable(members *roster.Roster) map[pair][]*holding {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	groups := map[pair][]*holding{}
	for v, h := range rp.copies {
		due := h.chosenAmong != len(members.Members()) || time.Since(rp.started) > settlingTime
		settled := rp.work[v] == nil && time.Since(h.adopted) > settlingTime
		counted := rp.countedLocked(h)
		silent := func(box roster.Box) bool { return rp.coHolders[box].silent() }
		atFloor := len(counted) == len(pair{}) && !slices.ContainsFunc(counted, silent)
		if due && settled && atFloor {
			others := pair{min(counted[0], counted[1]), max(counted[0], counted[1])}
			groups[others] = append(groups[others], h)
		}
	}
	return groups
}

// give has one copy made elsewhere, at the pace, and reports whether it did. This box's own goes later, in one of leaving's goroutines.
func (rp *Repairer) give(ctx context.Context, h *holding, recipient roster.Member, ceiling int, pace *custody.Pace, leaving *errgroup.Group) bool {
	if ceiling == 0 || h.size > recipient.DiskBytes/100*int64(ceiling) || rp.cfg.Net.Link(recipient.Box).Suspect {
		return false
	}
	m, err := rp.beginMove(ctx, h.record(), ceiling, rp.only(recipient))
	if err != nil {
		return false
	}
	rp.finishAtPace(ctx, m, pace, leaving)
	return true
}

// finishAtPace leaves the rest of a move to one of leaving's goroutines, and returns when the pace allows another.
func (rp *Repairer) finishAtPace(ctx context.Context, m *move, pace *custody.Pace, leaving *errgroup.Group) {
	leaving.Go(func() error {
		if m.finish(ctx) == nil {
			rp.counts.balanced.Add(1)
		}
		return nil
	})
	for !pace.Allow(time.Since(rp.started), m.h.size, len(pair{})) && sleep.For(ctx, reconcileTick) {
	}
}

// sample shuffles all, and returns up to n of them.
func sample[T any](all []T, n int) []T {
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(len(all), n)]
}
