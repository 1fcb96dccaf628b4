package repair

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	scrubTick = 5 * time.Second
	// scrubBytesPerTick is 0.4 MB/s, which goes over ten gigabytes in seven hours.
	scrubBytesPerTick = 2_000_000
	// fastBytesPerTick is for the pass after a start, and the pass after rot is found.
	fastBytesPerTick = 200_000_000
	// leastScrubBytes stands for the cost of opening a file, however small.
	leastScrubBytes = 32_000
	// shortestPass keeps a nearly empty box from hashing the same few files over and over.
	shortestPass = 30 * time.Second
	// statsPerTick is how many files have their size and time compared with those last hashed.
	// That finds a stray write long before the hashing would, for about a millisecond a tick.
	statsPerTick = 400
)

// A scrubCursor goes over the copies again and again. Those that come meanwhile wait for the next pass.
type scrubCursor struct {
	left  []*holding
	began time.Time
}

// next returns nil when a pass has ended, and it is too soon for another.
func (r *scrubCursor) next(rp *Repairer, shortest time.Duration) *holding {
	if len(r.left) == 0 && time.Since(r.began) >= shortest {
		r.left = rp.holdings()
		r.began = time.Now()
	}
	if len(r.left) == 0 {
		return nil
	}
	h := r.left[0]
	r.left = r.left[1:]
	return h
}

// scrub finds rot in copies that nobody reads. The store reports what Verify finds, through noteRot.
func (rp *Repairer) scrub(ctx context.Context) {
	stats := scrubCursor{}
	hashes := scrubCursor{left: rp.holdings(), began: time.Now()}
	fast := true
	credit := int64(0)
	for sleep.For(ctx, scrubTick) {
		for range statsPerTick {
			h := stats.next(rp, scrubTick)
			if h == nil {
				break
			}
			if rp.cfg.Floor.Touched(h.record()) {
				_ = rp.cfg.Floor.Verify(h.record())
			}
		}
		fast = fast && len(hashes.left) > 0
		if !fast && rp.rotFound.Swap(false) {
			fast = true
			hashes = scrubCursor{}
		}
		credit = min(credit, 0) + scrubBytesPerTick
		if fast {
			credit = fastBytesPerTick
		}
		for credit > 0 && ctx.Err() == nil {
			h := hashes.next(rp, shortestPass)
			if h == nil {
				break
			}
			_ = rp.cfg.Floor.Verify(h.record())
			credit -= max(h.size, leastScrubBytes)
			if len(hashes.left) == 0 {
				break
			}
		}
	}
}
