package expect

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

// What is expected may lie unread until the cut for which it was fetched, so no reader would find it bad in time.
// A prefix's copies are hashed when it is declared or awaited, after a start, after any copy has been lost, and daily.

const (
	scrubEvery = 24 * time.Hour
	// A scrub rests for as long as it has worked, every scrubTurn.
	scrubTurn = 10 * time.Millisecond
)

// scrubbed has each prefix's last scrub.
type scrubbed struct {
	last sync.Map // prefix → pass
	// wake is signalled by each survey.
	wake chan struct{}
}

// A pass is when a prefix's scrub began, with the count of the cache's losses then, and the prefix's Check.
type pass struct {
	began  time.Time
	losses uint64
	check  int64
}

// isClean reports whether a prefix has been scrubbed since the cache's losses came to a count, and since a Check was asked for.
func (s *scrubbed) isClean(prefix string, losses uint64, check int64) bool {
	last, ok := s.last.Load(prefix)
	return ok && last.(pass).losses == losses && last.(pass).check == check
}

func (s *scrubbed) isDue(prefix string, now pass) bool {
	last, ok := s.last.Load(prefix)
	return !ok || !s.isClean(prefix, now.losses, now.check) || time.Since(last.(pass).began) >= scrubEvery
}

// scrub hashes the prefixes that are due, the smallest first, until ctx ends.
func (h *Holder) scrub(ctx context.Context) {
	var rest time.Duration
	for sleep.For(ctx, rest) {
		select {
		case <-h.scrubbed.wake:
		case <-ctx.Done():
			return
		}
		losses := h.Cache.Losses()
		p := h.plan.Load()
		for prefix := range h.scrubbed.last.Range {
			if _, isDeclared := p.declared[prefix.(string)]; !isDeclared {
				h.scrubbed.last.Delete(prefix)
			}
		}
		bySize := func(a, b string) int { return cmp.Compare(p.declared[a], p.declared[b]) }
		for _, prefix := range slices.SortedFunc(maps.Keys(p.declared), bySize) {
			this := pass{began: time.Now(), losses: h.Cache.Losses(), check: p.checks[prefix]}
			if h.scrubbed.isDue(prefix, this) && h.scrubPrefix(ctx, prefix) == nil {
				h.scrubbed.last.Store(prefix, this)
				h.hurry()
			}
		}
		rest = min(max(firstRest, 2*rest), unkeptRest) // a disk that keeps losing copies is not read for ever
		if h.Cache.Losses() == losses {
			rest = 0
		}
	}
}

func (h *Holder) scrubPrefix(ctx context.Context, prefix string) error {
	rested := time.Now()
	for rec := range newestUnder(ctx, h.Ledger, prefix) {
		for file := range filesOf(h.Ledger, rec) {
			for piece := range file.Pieces() {
				if err := cmp.Or(ctx.Err(), h.Cache.Verify(file, piece)); err != nil {
					return err
				}
				if worked := time.Since(rested); worked >= scrubTurn {
					sleep.For(ctx, worked)
					rested = time.Now()
				}
			}
		}
	}
	return ctx.Err()
}
