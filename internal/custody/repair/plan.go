package repair

import (
	"cmp"
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// The first steward, the planner, gives copysets their holders. It keeps nothing that its successor would miss.
// Any other steward does so too once a need has waited for its turn, or when a box has turned to it. An assignment names
// the state that it changes, so of two for one copyset only the first counts.

const (
	// It goes over the copysets every planInterval, and when there is news, but rests for planRest and planRestPerCopyset after each time.
	planInterval       = 10 * time.Second
	planRest           = 250 * time.Millisecond
	planRestPerCopyset = 50 * time.Microsecond
	// maxChanges bounds each list in one entry.
	maxChanges = 256
	// reluctantFor is how long a box that has given a copyset up is given only those that no other can take.
	reluctantFor = 10 * time.Minute
	// dropAfter is how long a copyset must have been empty to be dropped. A publisher may be about to name one that has only just emptied.
	dropAfter = 10 * time.Minute
	// After disks come or go, they are evened out every balanceInterval, for as long as that moves anything. The wait leaves an
	// operator time to put a mistyped limit right. Otherwise it is every idleBalanceInterval, since later publishes level them at no cost.
	balanceInterval     = 30 * time.Second
	idleBalanceInterval = time.Hour
)

// A planner is what a steward remembers from one pass to the next.
type planner struct {
	*Repairer
	gaveUp     map[roster.Box]time.Time
	emptySince map[object.CopysetID]time.Time
	rollCalled time.Time
	backlog    backlog
	// silentSince is when this box first saw each silence in the ledger, or zero if that was at its start.
	silentSince map[roster.Box]time.Time
	// outagePaidAt is when the repairs that have been begun in an outage will have had their time.
	outagePaidAt time.Time
	// diskBytes adds up the disks that take copies. grewAt is the position after that last rose, until they are even again.
	diskBytes int64
	grewAt    object.Version
	// nextBalance is for the copysets from before then, and nextIdleBalance for all.
	nextBalance, nextIdleBalance time.Time
}

// workAsSteward records which of this box's wards are silent, and plans what is its to plan.
func (rp *Repairer) workAsSteward(ctx context.Context) {
	p := planner{Repairer: rp, gaveUp: map[roster.Box]time.Time{}, nextIdleBalance: time.Now().Add(idleBalanceInterval)}
	p.noteDisks()
	for rp.self.Trusted && sleep.OrWake(ctx, p.untilNextPass(), rp.planWake) {
		p.noteDisks()
		p.noteSilences()
		if !rp.isSteward() {
			p.backlog = backlog{}
			continue
		}
		sets := rp.cfg.Ledger.Copysets()
		change := p.plan(ctx, sets)
		if len(change.Silent)+len(change.Returned)+len(change.Assignments)+len(change.Dropped) > 0 {
			p.record(ctx, change)
		}
		sleep.For(ctx, planRest+time.Duration(len(sets))*planRestPerCopyset)
	}
}

// record leaves what doesn't fit one entry, or fails, to the next pass.
func (p *planner) record(ctx context.Context, change object.CustodyChange) {
	change.Silent = change.Silent[:min(len(change.Silent), maxChanges)]
	change.Returned = change.Returned[:min(len(change.Returned), maxChanges)]
	change.Dropped = change.Dropped[:min(len(change.Dropped), maxChanges)]
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for _, a := range change.Assignments {
		delete(p.backlog.waiting, a.Copyset)
	}
	err := p.cfg.Ledger.ChangeCustody(ctx, change)
	if len(change.Silent)+len(change.Returned) > 0 || err != nil {
		p.cfg.Log.Info("recording who holds what", "silent", change.Silent, "returned", change.Returned, "copysets", len(change.Assignments), "err", err)
	}
	wake(p.planWake)
}

func (p *planner) plan(ctx context.Context, sets []object.Copyset) object.CustodyChange {
	change, silent := p.judgeSilence(sets)
	if time.Since(p.rollCalled) >= planInterval {
		p.rollCalled = time.Now()
		p.callRoll(sets, silent)
	}
	p.noteHandovers(sets)
	layout := custody.Layout{Roster: p.cfg.Ledger.Roster(), Fill: custody.FillOf(sets), Silent: silent, Unwilling: p.isUnwilling, Reluctant: p.isReluctant}
	vacated, givenUp := p.acceptResignations(sets)
	moves := p.planBacklog(layout, sets)
	layout = layout.WithoutReluctant()
	for _, r := range givenUp {
		untried := layout
		untried.Unwilling = func(box roster.Box) bool { return layout.Unwilling(box) || p.wasOusted(r.copyset, box) }
		a, isChange := untried.Assign(p.copyset(r.copyset), r.box)
		if isChange {
			moves = append(moves, a)
		}
	}
	isPlanner := p.cfg.Ledger.Stewards()[0] == p.self.Box
	if isPlanner && len(moves) == 0 && !p.isOutage() {
		moves = layout.Shed(sets)
		if len(moves) == 0 {
			moves = p.balance(layout, sets)
		}
	}
	fit := p.toFitBoxes(ctx, moves[:min(len(moves), maxChanges)])
	if len(fit) < len(moves) {
		p.keepResignations(sets, givenUp)
	}
	change.Assignments = append(vacated[:min(len(vacated), maxChanges)], fit...)
	if isPlanner {
		change.Dropped = p.longEmpty(sets)
	}
	return change
}

// planBacklog finds holders for the copysets that need them, if it is this box's turn.
func (p *planner) planBacklog(layout custody.Layout, sets []object.Copyset) []object.Assignment {
	p.noteBacklog(layout, sets)
	if p.untilTurn() > 0 {
		return nil
	}
	moves := p.paceOutage(layout.Plan(sets), layout)
	if len(moves) == 0 {
		return p.splitLastCopies(layout, sets)
	}
	return moves
}

// splitLastCopies uses room that is too scattered for whole copysets, for those that are down to one holder. It reads only a few in one pass.
func (p *planner) splitLastCopies(layout custody.Layout, sets []object.Copyset) (moves []object.Assignment) {
	const mostRead = 8
	last := slices.DeleteFunc(slices.Clone(sets), func(set object.Copyset) bool { return set.Versions < 2 || !layout.IsLastCopy(set) })
	rand.Shuffle(len(last), reflect.Swapper(last))
	for _, set := range last[:min(len(last), mostRead)] {
		files := p.contents(set.ID)
		for i := range files {
			files[i].Size = p.cfg.Floor.Footprint(files[i].Size)
		}
		moves = append(moves, layout.Split(set, files, maxChanges-len(moves))...)
	}
	return moves
}

func (p *planner) isUnwilling(box roster.Box) bool {
	p.mu.Lock()
	isSilent := p.coHolders[box].silent()
	p.mu.Unlock()
	return isSilent || p.isOutOfReach(box) || p.cfg.TrustedHolders.Shuns(box)
}

func (p *planner) isReluctant(box roster.Box) bool {
	return time.Since(p.gaveUp[box]) < reluctantFor || p.cfg.TrustedHolders.Distrusts(box)
}

// acceptResignations gives the assignments that take former holders off, and lists the holders that have given up.
// A box that has left the roster need not ask.
func (p *planner) acceptResignations(sets []object.Copyset) (vacated []object.Assignment, givenUp []part) {
	p.mu.Lock()
	resignations := p.resignations
	p.resignations = map[part]object.Version{}
	p.mu.Unlock()
	for _, set := range sets {
		hasResigned := func(box roster.Box) bool { return resignations[part{copyset: set.ID, box: box}] == set.ChangedAt }
		gone := slices.DeleteFunc(slices.Clone(set.Former), func(box roster.Box) bool { return !hasResigned(box) && !p.isGone(box) })
		if len(gone) > 0 {
			vacated = append(vacated, object.Assignment{Copyset: set.ID, Seen: set.ChangedAt, Vacated: gone})
		}
		for _, box := range set.Holders {
			if hasResigned(box) {
				p.gaveUp[box] = time.Now()
				givenUp = append(givenUp, part{copyset: set.ID, box: box})
			}
		}
	}
	return vacated, givenUp
}

// keepResignations leaves some to the next pass, which heeds those whose copysets are still as in sets.
func (p *planner) keepResignations(sets []object.Copyset, givenUp []part) {
	changedAt := map[object.CopysetID]object.Version{}
	for _, set := range sets {
		changedAt[set.ID] = set.ChangedAt
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range givenUp {
		p.resignations[r] = max(p.resignations[r], changedAt[r.copyset])
	}
}

// toFitBoxes probes the boxes that some assignments would add, and leaves out those with one that fails. The next pass chooses again.
func (p *planner) toFitBoxes(ctx context.Context, plan []object.Assignment) []object.Assignment {
	added := func(a object.Assignment) []roster.Box {
		holders := p.copyset(a.Copyset).Holders
		return slices.DeleteFunc(slices.Clone(a.Holders), func(box roster.Box) bool { return box == p.self.Box || slices.Contains(holders, box) })
	}
	var boxes []roster.Box
	for _, a := range plan {
		boxes = append(boxes, added(a)...)
	}
	slices.Sort(boxes)
	unfit := p.probeEach(ctx, slices.Compact(boxes))
	for _, box := range unfit {
		p.lookInto(box)
		wake(p.planWake)
	}
	return slices.DeleteFunc(plan, func(a object.Assignment) bool {
		return slices.ContainsFunc(added(a), func(box roster.Box) bool { return slices.Contains(unfit, box) })
	})
}

func (p *planner) noteDisks() {
	var total int64
	for _, m := range p.cfg.Ledger.Roster().Members() {
		if !m.Draining && !m.Metered {
			total += m.DiskBytes
		}
	}
	if total != p.diskBytes && p.diskBytes != 0 {
		p.nextBalance = time.Now().Add(balanceInterval)
	}
	if total > p.diskBytes && p.diskBytes != 0 {
		p.grewAt = p.cfg.Ledger.Position() + 1
	}
	p.diskBytes = total
}

func (p *planner) balance(layout custody.Layout, sets []object.Copyset) []object.Assignment {
	if time.Now().Before(p.nextBalance) {
		return nil
	}
	movable := slices.Clone(sets)
	isIdlePass := !time.Now().Before(p.nextIdleBalance)
	for i, set := range movable {
		movable[i].Pinned = set.Pinned || !isIdlePass && set.ChangedAt >= p.grewAt
	}
	moves := layout.Balance(movable, custody.NewFamily(layout.Roster))
	p.nextBalance = time.Now().Add(balanceInterval)
	if len(moves) == 0 && !slices.ContainsFunc(sets, layout.IsMoving) {
		p.nextIdleBalance = time.Now().Add(idleBalanceInterval)
		p.nextBalance = p.nextIdleBalance
		p.grewAt = 0
	}
	moves = moves[:min(len(moves), maxChanges)]
	for _, a := range moves {
		p.counts.balanced.Add(p.copyset(a.Copyset).Versions)
	}
	return moves
}

func (p *planner) longEmpty(sets []object.Copyset) (ids []object.CopysetID) {
	before := p.emptySince
	p.emptySince = map[object.CopysetID]time.Time{}
	for _, set := range sets {
		if set.Versions > 0 {
			continue
		}
		p.emptySince[set.ID] = cmp.Or(before[set.ID], time.Now())
		if time.Since(p.emptySince[set.ID]) >= dropAfter {
			ids = append(ids, set.ID)
		}
	}
	return ids
}
