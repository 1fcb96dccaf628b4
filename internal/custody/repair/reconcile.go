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
func (k *Repairer) enqueueLocked(h *holding, delay time.Duration) *workItem {
	t, next := k.work[h.version], time.Now().Add(delay)
	if t == nil {
		t = &workItem{next: next}
		if k.work[h.version] = t; len(k.work) == 1 {
			wake(k.reconcileWake)
		}
	} else if next.Before(t.next) {
		t.next = next
	}
	t.news++
	return t
}

// reconsider has a version reconciled soon, if it is still here.
func (k *Repairer) reconsider(h *holding) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.copies[h.version] == h {
		k.enqueueLocked(h, settleDelay)
	}
}

// retryAllLocked ends every backoff, because the network has changed.
func (k *Repairer) retryAllLocked() {
	soon := time.Now().Add(settleDelay)
	for _, t := range k.work {
		if t.failures = 0; soon.Before(t.next) {
			t.next = soon
		}
	}
}

// reconcileAll works through the work items, those with the fewest copies first. With none it sleeps.
func (k *Repairer) reconcileAll(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	slots := make(chan struct{}, maxReconciling)
	for {
		due, wait := k.workDue()
		for _, h := range due {
			leave, err := enter(ctx, slots)
			if err != nil {
				return
			}
			release, news := k.startReconciling(h)
			if release == nil {
				leave()
				continue
			}
			workers.Go(func() {
				defer leave()
				defer release()
				k.finishReconciling(h, news, k.reconcile(ctx, h))
			})
		}
		if !sleep.OrWake(ctx, wait, k.reconcileWake) {
			return
		}
	}
}

func (k *Repairer) workDue() (due []*holding, wait time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.work) == 0 {
		return nil, time.Hour
	}
	now := time.Now()
	copies := map[*holding]int{}
	for v, t := range k.work {
		if h := k.copies[v]; !now.Before(t.next) && k.claims[v] == nil {
			due = append(due, h)
			for _, box := range h.others {
				if !k.coHolders[box].silent() {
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
func (k *Repairer) startReconciling(h *holding) (release func(), news int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.work[h.version]
	if t == nil || k.copies[h.version] != h || k.claims[h.version] != nil {
		return nil, 0
	}
	return k.claimLocked(h.version), t.news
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

func (k *Repairer) finishReconciling(h *holding, news int, o outcome) {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.work[h.version]
	if t == nil {
		return
	}
	var wait time.Duration
	switch {
	case o == settled && t.news == news:
		delete(k.work, h.version)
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
func (k *Repairer) reconcile(ctx context.Context, h *holding) outcome {
	plan := k.decide(h, k.situation(h, nil))
	hasReportedHolders := k.hasReportedHolders(h)
	switch {
	case plan.Action == custody.Rest && !hasReportedHolders:
		return settled
	case plan.Action == custody.Wait && !hasReportedHolders && plan.Staying == nil:
		return waiting
	case plan.Action == custody.Replace && !k.paceAllows(h, plan):
		return waiting
	}
	rec, found, _ := k.lookup(h.version)
	if !found {
		k.recheck.Store(true)
		return failed
	}
	paid := plan.Action == custody.Replace
	s := k.pollHolders(ctx, h)
	var err error
	switch plan = k.decide(h, s); plan.Action {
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
		err = k.letGo(ctx, rec, h, plan.Staying)
	case custody.Heal:
		err = k.take(ctx, rec, custody.Boxes(plan.Vouching), s.FillPercent(plan))
	case custody.Restore, custody.Replace:
		if plan.Action == custody.Replace && !paid && !k.paceAllows(h, plan) {
			return waiting
		}
		k.suspectSecondFloor(h)
		err = k.recruit(ctx, h, k.recruits(s, plan.Vouching), plan.Vouching, s.FillPercent(plan))
	}
	if errors.Is(err, errStuck) {
		return stuck
	} else if err != nil {
		k.cfg.Log.Debug("custody will try again", "version", h.version, "action", plan.Action, "err", err)
		return failed
	}
	return advanced
}

// decide is custody.Decide, and keeps the time by which holders take turns.
func (k *Repairer) decide(h *holding, s custody.Situation) custody.Plan {
	plan := custody.Decide(s)
	k.mu.Lock()
	defer k.mu.Unlock()
	if t := k.work[h.version]; t != nil && !plan.Due {
		t.dueSince = time.Time{}
	} else if t != nil && t.dueSince.IsZero() {
		t.dueSince = time.Now()
	}
	return plan
}

// hasReportedHolders reports whether some box is said to hold the version that this one knows nothing of.
func (k *Repairer) hasReportedHolders(h *holding) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.work[h.version]
	return t != nil && slices.ContainsFunc(t.reportedHolders, func(box roster.Box) bool {
		return box != k.self.Box && !slices.Contains(h.others, box)
	})
}

func (k *Repairer) paceAllows(h *holding, plan custody.Plan) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.pace.Allow(time.Since(k.started), h.size, len(plan.Vouching))
}

// noteRot hears from the store of a copy that is corrupt or unreadable.
func (k *Repairer) noteRot(rec object.Record, why error) {
	k.cfg.Log.Warn("a floor copy is corrupt, and will be replaced", "version", rec.Version, "err", why)
	k.counts.rotted.Add(1)
	k.hurry.Store(true)
	k.mu.Lock()
	defer k.mu.Unlock()
	if h := k.copies[rec.Version]; h != nil { // otherwise it is noticed when it is bound
		k.enqueueLocked(h, 0)
	}
}
