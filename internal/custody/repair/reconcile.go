package repair

import (
	"cmp"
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
	// maxReconciling is how many versions a box works on at once. A repair is several round
	// trips, so this makes about a hundred a second over the longest link.
	maxReconciling = 32
	// reconcileBatch is how many versions are started before the rest are ranked again.
	reconcileBatch = 1024
	// settleDelay lets a move that is under way finish before anyone else looks into it.
	settleDelay = 2 * time.Second
	// lookAgain is how often a version is reconsidered while it waits. That sends nothing.
	lookAgain = 3 * time.Second
	// A version on which work keeps failing is tried ever less often, down to this.
	maxBackoff = 30 * time.Second
	// Each try to remove a file has three other boxes hash theirs, and a dead disk has thousands that won't go.
	maxStuckBackoff = time.Hour
	reconcileTick   = 500 * time.Millisecond
)

// A workItem marks a version that may not be at exactly its floor. Repairer.mu guards it.
type workItem struct {
	next            time.Time // when to reconcile it
	news            int       // counts changes, so that one which comes during the reconciling isn't lost
	failures        int
	reportedHolders []roster.Box // said by others to hold it
	emptied         roster.Box   // found to have lost it
	dueSince        time.Time    // when a repair was first seen to be due
}

// enqueueLocked has a version reconciled within the delay.
func (rp *Repairer) enqueueLocked(h *holding, delay time.Duration) *workItem {
	t, next := rp.work[h.version], time.Now().Add(delay)
	if t == nil {
		t = &workItem{next: next}
		if rp.work[h.version] = t; len(rp.work) == 1 {
			wake(rp.reconcileWake)
		}
	} else if next.Before(t.next) {
		t.next = next
	}
	t.news++
	return t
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
	for _, t := range rp.work {
		if t.failures = 0; soon.Before(t.next) {
			t.next = soon
		}
	}
}

// reconcileAll works through the work items, those with the fewest copies first. With none it sleeps.
func (rp *Repairer) reconcileAll(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	slots := make(chan struct{}, maxReconciling)
	for {
		due, wait := rp.workDue()
		for _, h := range due {
			leave, err := enter(ctx, slots)
			if err != nil {
				return
			}
			release, news := rp.startReconciling(h)
			if release == nil {
				leave()
				continue
			}
			workers.Go(func() {
				defer leave()
				defer release()
				rp.finishReconciling(h, news, rp.reconcile(ctx, h))
			})
		}
		if !sleep.OrWake(ctx, wait, rp.reconcileWake) {
			return
		}
	}
}

func (rp *Repairer) workDue() (due []*holding, wait time.Duration) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if len(rp.work) == 0 {
		return nil, time.Hour
	}
	now := time.Now()
	copies := map[*holding]int{}
	for v, t := range rp.work {
		if h := rp.copies[v]; !now.Before(t.next) && rp.claims[v] == nil {
			due = append(due, h)
			for _, box := range h.others {
				if !rp.coHolders[box].silent() {
					copies[h]++
				}
			}
		}
	}
	slices.SortFunc(due, func(a, b *holding) int { return cmp.Or(copies[a]-copies[b], cmp.Compare(a.size, b.size)) })
	if len(due) > reconcileBatch {
		return due[:reconcileBatch], 0
	}
	return due, reconcileTick
}

// startReconciling claims a version, unless its work item is gone or other work has it.
func (rp *Repairer) startReconciling(h *holding) (release func(), news int) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	t := rp.work[h.version]
	if t == nil || rp.copies[h.version] != h || rp.claims[h.version] != nil {
		return nil, 0
	}
	return rp.claimLocked(h.version), t.news
}

// An outcome says when a version should be reconciled again.
type outcome int

const (
	settled  outcome = iota // not until something changes
	advanced                // at once: it is nearer to its floor
	waiting                 // soon: nothing was tried
	failed                  // after a backoff, with jitter, so that rivals fall out of step
	stuck                   // after a backoff that grows longer: the disk would not remove the file
)

func (rp *Repairer) finishReconciling(h *holding, news int, o outcome) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	t := rp.work[h.version]
	if t == nil {
		return
	}
	var wait time.Duration
	switch {
	case o == settled && t.news == news:
		delete(rp.work, h.version)
	case o == advanced:
		t.failures, t.emptied = 0, ""
	case o == failed || o == stuck:
		if wait = min(time.Second<<min(t.failures, 12), maxStuckBackoff); o == failed {
			wait = min(wait, maxBackoff)
		}
		wait, t.failures = wait/2+rand.N(wait), t.failures+1
	default:
		wait = lookAgain
	}
	t.next = time.Now().Add(wait)
}

// reconcile takes one step toward a version's floor. It thinks first, from what it
// believes, and most often that is all. Before it acts it asks, and thinks again.
func (rp *Repairer) reconcile(ctx context.Context, h *holding) outcome {
	plan := rp.decide(h, rp.situation(h, nil))
	hasReportedHolders := rp.hasReportedHolders(h)
	switch {
	case plan.Action == custody.Rest && !hasReportedHolders:
		return settled
	case plan.Action == custody.Wait && !hasReportedHolders && plan.Staying == nil:
		return waiting
	case plan.Action == custody.Replace && !rp.paceAllows(h, plan):
		return waiting
	}
	rec, found, _ := rp.lookup(h.version)
	if !found {
		rp.recheck.Store(true)
		return failed
	}
	paid := plan.Action == custody.Replace
	s := rp.pollHolders(ctx, h)
	var err error
	switch plan = rp.decide(h, s); plan.Action {
	case custody.Rest:
		if len(s.Reports) > custody.FloorBoxes {
			return failed // one that didn't vouch just now may soon, and won't say so
		}
		return settled
	case custody.Wait:
		if plan.Staying == nil && len(plan.Vouching) == len(s.Reports) {
			return waiting
		}
		return failed // others have yet to act, and asking them again costs messages
	case custody.LetGo:
		err = rp.letGo(ctx, rec, h, plan.Staying)
	case custody.Heal:
		err = rp.take(ctx, rec, custody.Boxes(plan.Vouching), s.FillPercent(plan))
	case custody.Restore, custody.Replace:
		if plan.Action == custody.Replace && !paid && !rp.paceAllows(h, plan) {
			return waiting
		}
		rp.suspectSecondFloor(h)
		err = rp.recruit(ctx, h, rp.recruits(s, plan.Vouching), plan.Vouching, s.FillPercent(plan))
	}
	if errors.Is(err, errStuck) {
		return stuck
	} else if err != nil {
		rp.cfg.Log.Debug("custody will try again", "version", h.version, "action", plan.Action, "err", err)
		return failed
	}
	return advanced
}

// decide is custody.Decide, and keeps the time by which holders take turns.
func (rp *Repairer) decide(h *holding, s custody.Situation) custody.Plan {
	plan := custody.Decide(s)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if t := rp.work[h.version]; t != nil && !plan.Due {
		t.dueSince = time.Time{}
	} else if t != nil && t.dueSince.IsZero() {
		t.dueSince = time.Now()
	}
	return plan
}

// hasReportedHolders reports whether some box is said to hold the version that this one knows nothing of.
func (rp *Repairer) hasReportedHolders(h *holding) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	t := rp.work[h.version]
	return t != nil && slices.ContainsFunc(t.reportedHolders, func(box roster.Box) bool {
		return box != rp.self.Box && !slices.Contains(h.others, box)
	})
}

func (rp *Repairer) paceAllows(h *holding, plan custody.Plan) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return rp.pace.Allow(time.Since(rp.started), h.size, len(plan.Vouching))
}

// noteRot hears from the store of a copy that is corrupt or unreadable.
func (rp *Repairer) noteRot(rec object.Record, why error) {
	rp.cfg.Log.Warn("a floor copy is corrupt, and will be replaced", "version", rec.Version, "err", why)
	rp.counts.rotted.Add(1)
	rp.hurry.Store(true)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if h := rp.copies[rec.Version]; h != nil { // otherwise it is noticed when it is bound
		rp.enqueueLocked(h, 0)
	}
}
