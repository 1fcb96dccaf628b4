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
	// hurriedBytesPerTick is for the pass after a start, and the pass after rot is found.
	hurriedBytesPerTick = 200_000_000
	// leastScrubBytes stands for the cost of opening a file, however small.
	leastScrubBytes = 32_000
	// shortestPass keeps a nearly empty box from hashing the same few files over and over.
	shortestPass = 30 * time.Second
	// glancesPerTick is how many files have their size and time compared with those last hashed.
	// That finds a stray write long before the hashing would, for about a millisecond a tick.
	glancesPerTick = 400
)

// A round goes over the copies again and again. Those that come meanwhile wait for the next lap.
type round struct {
	left  []*holding
	began time.Time
}

// next returns nil when a lap has ended, and it is too soon for another.
func (r *round) next(rp *Repairer, shortest time.Duration) *holding {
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
	glances := round{}
	hashes := round{left: rp.holdings(), began: time.Now()}
	hurried := true
	credit := int64(0)
	for sleep.For(ctx, scrubTick) {
		for range glancesPerTick {
			h := glances.next(rp, scrubTick)
			if h == nil {
				break
			}
			if rp.cfg.Floor.Touched(h.record()) {
				_ = rp.cfg.Floor.Verify(h.record())
			}
		}
		hurried = hurried && len(hashes.left) > 0
		if !hurried && rp.hurry.Swap(false) {
			hurried = true
			hashes = round{}
		}
		credit = min(credit, 0) + scrubBytesPerTick
		if hurried {
			credit = hurriedBytesPerTick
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
