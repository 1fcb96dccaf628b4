package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// maxPasses is how many copysets a box works on at once. Those that are down to one holder, or need only be let go, have as many again.
	maxPasses = 32
	// passTick is how often the unsettled holdings are looked over, while there are any.
	passTick = 500 * time.Millisecond
	// A copyset on which work keeps failing is tried ever less often, down to this.
	maxBackoff = 15 * time.Second
	// Each try to remove a file has three other boxes hash theirs, and a dead disk has thousands that won't go.
	maxStuckBackoff = time.Hour
	// maxDoublings takes a backoff of one second just past maxStuckBackoff, and keeps it from overflowing.
	maxDoublings = 12
	// maxDiskFailures is how many passes in a row a holder's own disk may fail before it gives the copyset up.
	maxDiskFailures = 3
	// batchVersions is how many versions are fetched, or let go, together.
	batchVersions = 256
)

// enqueueLocked has a pass begin within the delay, or after the one that is under way.
func (rp *Repairer) enqueueLocked(h *holding, delay time.Duration) {
	due := time.Now().Add(delay)
	if h.due.IsZero() || due.Before(h.due) {
		h.due = due
	}
	rp.unsettled[h.set.ID] = h
	wake(rp.passWake)
}

// retryAllLocked ends every backoff, because the network has changed.
func (rp *Repairer) retryAllLocked(delay time.Duration) {
	for _, h := range rp.unsettled {
		h.failures = 0
		rp.enqueueLocked(h, delay)
	}
}

// makePasses works on the holdings that are not at rest. With none it sleeps.
func (rp *Repairer) makePasses(ctx context.Context) {
	var passes sync.WaitGroup
	defer passes.Wait()
	for wait := idleWait; sleep.OrWake(ctx, wait, rp.passWake); {
		begun, isIdle := rp.beginPasses()
		for id, h := range begun {
			passes.Go(func() { rp.endPass(h, rp.pass(ctx, h, rp.copyset(id))) })
		}
		wait = passTick
		if isIdle {
			wait = idleWait
		}
	}
}

// beginPasses takes the holdings that are due, those with the fewest copies in reach first, and then the small. Those that are paced come last, in turn.
func (rp *Repairer) beginPasses() (begun map[object.CopysetID]*holding, isIdle bool) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	copies := map[*holding]int{}
	for _, h := range rp.unsettled {
		if !h.isBusy && !time.Now().Before(h.due) {
			copies[h] = len(rp.answeringLocked(h.set.Names())) - 1
		}
	}
	byRisk := func(a, b *holding) int {
		return cmp.Or(a.pacedSince().Compare(b.pacedSince()), copies[a]-copies[b], cmp.Compare(a.set.Bytes, b.set.Bytes))
	}
	begun = map[object.CopysetID]*holding{}
	for _, h := range slices.SortedFunc(maps.Keys(copies), byRisk) {
		isPressing := copies[h] <= 1 || !rp.isHolderOf(h.set) && !h.wasPaced
		if rp.passes < maxPasses || isPressing && rp.passes < 2*maxPasses {
			rp.passes++
			h.isBusy = true
			h.due = time.Time{}
			begun[h.set.ID] = h
		}
	}
	return begun, len(rp.unsettled) == 0
}

// pacedSince is zero unless the holding's last pass was paced.
func (h *holding) pacedSince() time.Time {
	if !h.wasPaced {
		return time.Time{}
	}
	return h.due
}

// errTooSoon ends a pass that must wait for the new holders to become known.
var errTooSoon = errors.New("the copyset's holders have only just changed")

// pass fetches what a holder lacks, or lets go of what any other box has. It returns nil if the holding is then at rest.
func (rp *Repairer) pass(ctx context.Context, h *holding, set object.Copyset) error {
	if rp.cfg.Floor.Stalled() {
		return store.ErrStalled
	}
	if rp.isHolderOf(set) {
		return cmp.Or(rp.fetchCopyset(ctx, h, set, rp.holdersTerms(h, set)), rp.spotCheck(ctx, set))
	}
	termsOf := func(have []roster.Box) (terms, bool) {
		t, isNeeded := rp.standInTerms(h)
		if len(have) == 1 { // a last copy waits for no pacing, since nothing tells a cut from a loss
			t.bytesPerS = 0
		}
		return t, isNeeded
	}
	_, isNeeded := termsOf(nil)
	if isNeeded {
		rp.learnOfOtherStandIns(ctx, h, set)
	}
	if isNeeded && !rp.isChosen(h, set) {
		return errStandingIn
	}
	if isNeeded {
		return cmp.Or(rp.fetchCopyset(ctx, h, set, termsOf), errStandingIn)
	}
	return rp.vacate(ctx, h, set)
}

func (rp *Repairer) endPass(h *holding, err error) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	defer wake(rp.passWake)
	rp.passes--
	h.isBusy = false
	h.bytesToHalf = 0
	h.isSlow = false
	h.shortProgress = progress{}
	h.diskFailures++
	if !errors.Is(err, errNotStored) {
		h.diskFailures = 0
	}
	h.hasGivenUp = h.diskFailures >= maxDiskFailures
	h.wasPaced = errors.Is(err, errPaced)
	switch {
	case rp.holdings[h.set.ID] != h:
	case h.wasPaced:
		rp.enqueueLocked(h, 0)
	case errors.Is(err, errTooSoon):
		rp.enqueueLocked(h, max(passTick, time.Until(h.letGoAfter)))
	case err != nil:
		rp.cfg.Log.Debug("custody will try again", "copyset", h.set.ID, "err", err)
		wait := min(time.Second<<min(h.failures, maxDoublings), maxStuckBackoff)
		if !errors.Is(err, errStuck) {
			wait = min(wait, maxBackoff)
		}
		if errors.Is(err, errInVain) {
			wait = max(wait, rp.restLocked())
		}
		h.failures++
		rp.enqueueLocked(h, wait/2+rand.N(wait/2))
	case h.due.IsZero():
		h.failures = 0
		delete(rp.unsettled, h.set.ID)
	}
}

// errReassigned ends a pass whose copyset has other holders than when it began.
var errReassigned = errors.New("the copyset's holders have changed")

// checkUnchanged says why a pass should not go on to its next batch, if there is a reason.
func (rp *Repairer) checkUnchanged(ctx context.Context, set object.Copyset) error {
	if rp.copyset(set.ID).ChangedAt != set.ChangedAt {
		return errReassigned
	}
	return ctx.Err()
}
