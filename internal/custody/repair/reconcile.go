package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// maxReconciling is how many versions a box works on at once, of which one recipient may have half. A repair
	// is several round trips, so this makes about a hundred a second for that box over the longest link.
	maxReconciling = 64
	// An agenda is kept for reconcileTick, and rankingPause for each version on it, so that a box with many has time for more than ranking.
	rankingPause = 20 * time.Microsecond
	// settleDelay lets a move that is under way finish before anyone else looks into it.
	settleDelay = 2 * time.Second
	// recheckInterval is how often a version is reconsidered while it waits. That sends nothing.
	recheckInterval = 3 * time.Second
	// A version on which work keeps failing is tried ever less often, down to this.
	maxBackoff = 30 * time.Second
	// Each try to remove a file has three other boxes hash theirs, and a dead disk has thousands that won't go.
	maxStuckBackoff = time.Hour
	// maxDoublings takes a backoff of one second just past maxStuckBackoff, and keeps it from overflowing.
	maxDoublings = 12
	// reconcileTick is how often the work items are ranked, while there are any.
	reconcileTick = 500 * time.Millisecond
	// healTime is left to the ledger and to readers when a silent co-holder comes back, before any surplus is looked into.
	healTime = 5 * time.Second
	// remindAfter is how long a holder that stays leaves a surplus to the box that should go, before it asks again.
	remindAfter = 30 * time.Second
)

// A workItem marks a version that may not be at exactly its floor. Repairer.mu guards it.
type workItem struct {
	next            time.Time // when to reconcile it
	changes         int       // counts changes, so that one which comes during the reconciling isn't lost
	failures        int
	reportedHolders []roster.Box // said by others to hold it
	recruited       []roster.Box // have said that they made a copy
	emptied         roster.Box   // found to have lost it
	inLineFor       roster.Box   // the recipient that it waits for, until something changes
	dueSince        time.Time    // when a repair was first seen to be due
	polled          time.Time    // when the other holders were last asked, or else when the item was made
}

// report notes a box that is said to hold the version, to be asked at first hand.
func (item *workItem) report(box roster.Box) {
	if len(item.reportedHolders) < maxHolders && !slices.Contains(item.reportedHolders, box) {
		item.reportedHolders = append(item.reportedHolders, box)
	}
}

// short is how long a repair has been due.
func (item *workItem) short() time.Duration {
	if item.dueSince.IsZero() {
		return 0
	}
	return time.Since(item.dueSince)
}

// enqueueLocked has a version reconciled within the delay.
func (rp *Repairer) enqueueLocked(h *holding, delay time.Duration) *workItem {
	item := rp.work[h.version]
	next := time.Now().Add(delay)
	if item == nil {
		item = &workItem{next: next, polled: time.Now()}
		rp.work[h.version] = item
		if len(rp.work) == 1 {
			wake(rp.reconcileWake)
		}
	} else if next.Before(item.next) {
		item.next = next
	}
	item.changes++
	item.inLineFor = ""
	return item
}

// reconsider has a version reconciled soon, if it is still here.
func (rp *Repairer) reconsider(h *holding) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.copies[h.version] == h {
		rp.enqueueLocked(h, settleDelay)
	}
}

// retryAllLocked ends every backoff, because the network has changed.
func (rp *Repairer) retryAllLocked() {
	soon := time.Now().Add(settleDelay)
	for _, item := range rp.work {
		item.failures = 0
		item.inLineFor = ""
		if soon.Before(item.next) {
			item.next = soon
		}
	}
}

// reconcileAll works through the work items, those with the fewest copies first. With none it sleeps.
func (rp *Repairer) reconcileAll(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for {
		due, count, idle := rp.workDue()
		stale := time.Now().Add(reconcileTick + time.Duration(count)*rankingPause)
		for len(due) > 0 && time.Now().Before(stale) && ctx.Err() == nil {
			t := rp.startTurn(due)
			if t == nil {
				sleep.OrWake(ctx, time.Until(stale), rp.turnEnded)
				continue
			}
			workers.Go(func() {
				defer rp.endTurn(t)
				rp.finishReconciling(t, rp.reconcile(ctx, t))
			})
		}
		wait := min(time.Until(stale), reconcileTick)
		if idle {
			wait = idleWait
		}
		if ctx.Err() != nil || !sleep.OrWake(ctx, wait, rp.reconcileWake) {
			return
		}
	}
}

// workDue ranks the versions that are due, and counts them. The box is idle if it has no work item, due or not.
func (rp *Repairer) workDue() (due agenda, count int, idle bool) {
	due = agenda{}
	defer due.rank() // with the lock let go
	boxes := len(rp.cfg.Ledger.Roster().Members())
	rp.mu.Lock()
	defer rp.mu.Unlock()
	now := time.Now()
	var shortBytes int64
	for v, item := range rp.work {
		if !item.dueSince.IsZero() {
			shortBytes += rp.cfg.Floor.Footprint(rp.copies[v].size)
		}
		if now.Before(item.next) || rp.claims[v] != nil {
			continue
		}
		entry := dueVersion{h: rp.copies[v]}
		for _, box := range rp.countedLocked(entry.h) {
			if !rp.coHolders[box].silent() {
				entry.copies++
			}
		}
		due[item.inLineFor] = append(due[item.inLineFor], entry)
		count++
	}
	rp.backlog = custody.Backlog{Bytes: shortBytes, Boxes: boxes}
	return due, count, len(rp.work) == 0
}

// An outcome says when a version should be reconciled again.
type outcome int

const (
	settled  outcome = iota // not until something changes
	advanced                // at once: it is nearer to its floor
	waiting                 // soon: nothing was tried
	inLine                  // when its recipient has room
	failed                  // after a backoff, with jitter, so that rivals fall out of step
	stuck                   // after a backoff that grows longer: the disk would not remove the file, or a rival will not move
)

func (rp *Repairer) finishReconciling(t *turn, o outcome) {
	h := t.h
	rp.mu.Lock()
	defer rp.mu.Unlock()
	item := rp.work[h.version]
	if item == nil {
		return
	}
	item.inLineFor = ""
	var wait time.Duration
	switch {
	case o == settled && item.changes == t.changes:
		delete(rp.work, h.version)
	case o == inLine && item.changes == t.changes:
		item.inLineFor = t.wanted
	case o == advanced:
		item.failures = 0
		item.emptied = ""
	case o == failed || o == stuck:
		wait = min(time.Second<<min(item.failures, maxDoublings), maxStuckBackoff)
		if o == failed {
			wait = min(wait, maxBackoff)
		}
		wait = wait/2 + rand.N(wait)
		item.failures++
	default:
		wait = recheckInterval
	}
	item.next = time.Now().Add(wait)
}

// reconcile takes one step toward a version's floor. It decides first from what it believes,
// and most often there is nothing to do. Before it acts it asks the other holders, and decides again.
func (rp *Repairer) reconcile(ctx context.Context, t *turn) outcome {
	h := t.h
	if rp.cfg.Floor.Stalled() {
		return waiting // it can neither give its copy nor remove it, so the other holders must act
	}
	rec, found := rp.refreshNames(h)
	if !found {
		rp.recheck.Store(true)
		return failed
	}
	believed := rp.situation(h, nil)
	expected := rp.decide(h, believed)
	if expected.Action == custody.Rest && rp.namesAgree(h) && !rp.hasReportedHolders(h) && !believed.IsDisputed(expected) {
		return settled
	}
	if !rp.isTimeToAsk(h, believed, expected) {
		return waiting
	}
	if expected.Action == custody.Restore && believed.Emptied != "" && rp.charge(t, believed.Emptied) != nil {
		return inLine // before the holders are asked, or a refill would ask them twice about each version
	}
	s := rp.pollFor(ctx, h, expected)
	plan := rp.decide(h, s)
	rp.mendNames(ctx, h, s, plan)
	var err error
	switch plan.Action {
	case custody.Rest:
		if s.IsDisputed(plan) {
			return rp.pressDispute(h, s, plan)
		}
		if len(s.Reports) > custody.FloorBoxes || !rp.namesAgree(h) {
			return failed // one that didn't vouch just now may soon, and won't say so; and a request for a name may be lost
		}
		return settled
	case custody.Wait:
		if plan.Staying == nil && len(plan.Vouching) == len(s.Reports) && rp.namesAgree(h) {
			return waiting
		}
		return failed // others have yet to act, and asking them again costs messages
	case custody.LetGo:
		err = rp.letGo(ctx, rec, h, plan.Staying)
	case custody.Heal:
		err = rp.charge(t, rp.self.Box)
		if err == nil {
			err = rp.fetchCopy(ctx, rec, custody.Boxes(plan.Vouching), custody.WholeDiskPercent)
		}
	case custody.Restore, custody.Replace:
		paid := expected.Action == custody.Replace
		if plan.Action == custody.Replace && !paid && !rp.mayReplace(h, s, plan) {
			return waiting
		}
		recruits := rp.slowLast(rp.recruits(s, plan.Vouching), s.Emptied)
		err = rp.recruit(ctx, t, recruits, s, plan)
		copiedNothing := isNeedless(err) || errors.Is(err, errInLine) || err == nil && s.IsSpare(recruits[0].Box)
		if plan.Action == custody.Replace && copiedNothing {
			rp.refundPace(h, len(plan.Vouching))
		}
	}
	if errors.Is(err, errInLine) {
		return inLine
	}
	if errors.Is(err, errStuck) {
		return stuck
	}
	if err != nil {
		rp.cfg.Log.Debug("custody will try again", "version", h.version, "action", plan.Action, "err", err)
		return failed
	}
	return advanced
}

// isTimeToAsk says whether what this box expects to do about a version is worth messages now. The order is that of risk.
func (rp *Repairer) isTimeToAsk(h *holding, believed custody.Situation, expected custody.Plan) bool {
	switch expected.Action {
	case custody.Heal, custody.Restore:
		return true
	case custody.Replace:
		return rp.mayReplace(h, believed, expected)
	}
	hasLeader := rp.cfg.Ledger.HasLeader()
	copyNeedsName := hasLeader && (believed.IsOrphan() || len(believed.ToName(expected)) > 0)
	if expected.Staying == nil {
		return copyNeedsName || rp.hasReportedHolders(h)
	}
	// The floor seems whole, so all that is left is to name its copies, and to be rid of a surplus.
	rp.mu.Lock()
	healing := time.Now().Before(rp.tidyFrom)
	work := rp.work[h.version]
	overdue := work != nil && time.Since(work.polled) >= remindAfter
	rp.mu.Unlock()
	switch {
	case healing:
		return false
	case copyNeedsName:
		return true
	case believed.NamesAreNews():
		return false // a move is under way
	}
	ownIsSurplus := expected.Action == custody.LetGo
	if ownIsSurplus && !slices.Contains(believed.Names, rp.self.Box) {
		return true // its going costs the ledger nothing, and its staying costs every box an announcement
	}
	anotherIsSlowToGo := expected.Action == custody.Wait && overdue
	namesNeedMending := expected.Action == custody.Rest && hasLeader
	worthAsking := ownIsSurplus || rp.hasReportedHolders(h) || anotherIsSlowToGo || namesNeedMending
	return worthAsking && rp.mayTidy(hasLeader)
}

// decide is custody.Decide, and keeps the time by which holders take turns.
func (rp *Repairer) decide(h *holding, s custody.Situation) custody.Plan {
	plan := custody.Decide(s)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if item := rp.work[h.version]; item != nil && !plan.Due {
		item.dueSince = time.Time{}
	} else if item != nil && item.dueSince.IsZero() {
		item.dueSince = time.Now()
	}
	return plan
}

// shortFor is how long this box has seen a version's repair to be due.
func (rp *Repairer) shortFor(h *holding) time.Duration {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	item := rp.work[h.version]
	if item == nil {
		return 0
	}
	return item.short()
}

// hasReportedHolders reports whether some box is said to hold the version that this one knows nothing of.
func (rp *Repairer) hasReportedHolders(h *holding) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	item := rp.work[h.version]
	return item != nil && slices.ContainsFunc(item.reportedHolders, func(box roster.Box) bool {
		return box != rp.self.Box && !slices.Contains(h.others, box)
	})
}

// mayReplace reports whether a silent holder's copy may be made again now, and if so charges for it.
// All are held to this box's own pace, and all but the urgent to its share of the network's too.
func (rp *Repairer) mayReplace(h *holding, s custody.Situation, plan custody.Plan) bool {
	boxes := len(rp.cfg.Ledger.Roster().Members())
	hasLeader := rp.cfg.Ledger.HasLeader()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	now := time.Since(rp.started)
	left := len(plan.Vouching)
	if s.IsUrgent(plan) {
		return rp.pace.Allow(now, h.size, left)
	}
	if !rp.share.Ready(now, boxes, hasLeader) || !rp.pace.Allow(now, h.size, left) {
		return false
	}
	rp.share.Use(h.size)
	return true
}

// refundPace keeps copies that were never made, as behind a broken link, from holding up those that are needed.
func (rp *Repairer) refundPace(h *holding, left int) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.pace.Refund(h.size, left)
}

// mayTidy is mayReplace for work that copies nothing.
func (rp *Repairer) mayTidy(hasLeader bool) bool {
	boxes := len(rp.cfg.Ledger.Roster().Members())
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if !rp.share.Ready(time.Since(rp.started), boxes, hasLeader) {
		return false
	}
	rp.share.Use(0)
	return true
}

// noteRot hears from the store of a copy that is corrupt or unreadable.
func (rp *Repairer) noteRot(rec object.Record, why error) {
	rp.cfg.Log.Warn("a floor copy is corrupt, and will be replaced", "version", rec.Version, "err", why)
	rp.counts.rotted.Add(1)
	rp.rotFound.Store(true)
	rp.losses.note(rec)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if h := rp.copies[rec.Version]; h != nil { // otherwise it is noticed when it is bound
		rp.enqueueLocked(h, 0)
	}
}
