package repair

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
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

// A scrubCursor goes over the copies again and again, one copyset at a time. Those that come meanwhile may wait for the next pass.
type scrubCursor struct {
	copysets []object.CopysetID
	files    []object.FloorFile
	began    time.Time
}

func (r *scrubCursor) isAtEnd() bool { return len(r.files)+len(r.copysets) == 0 }

// next finds none when a pass has ended, and it is too soon for another.
func (r *scrubCursor) next(rp *Repairer, shortest time.Duration) (f object.FloorFile, found bool) {
	if r.isAtEnd() && time.Since(r.began) >= shortest {
		r.copysets = rp.heldCopysets()
		r.began = time.Now()
	}
	for len(r.files) == 0 && len(r.copysets) > 0 {
		r.files = rp.contents(r.copysets[0])
		r.copysets = r.copysets[1:]
	}
	if len(r.files) == 0 {
		return f, false
	}
	f = r.files[0]
	r.files = r.files[1:]
	return f, true
}

// verify hashes a copy. It also notices one that has left the floor unseen.
func (rp *Repairer) verify(f object.FloorFile) {
	for _, rec := range rp.recordsOf([]object.FloorFile{f}) {
		if errors.Is(rp.cfg.Floor.Verify(rec), store.ErrAbsent) && rp.shouldHold(rec) {
			rp.reviewSoon(rec.Copyset)
		}
	}
}

// scrub finds rot in copies that nobody reads. The store reports what Verify finds, through noteRot.
func (rp *Repairer) scrub(ctx context.Context) {
	stats := scrubCursor{}
	hashes := scrubCursor{}
	fast := true
	credit := int64(0)
	for sleep.For(ctx, scrubTick) {
		for range statsPerTick {
			f, found := stats.next(rp, scrubTick)
			if !found {
				break
			}
			if rp.cfg.Floor.Touched(brief(f)) {
				rp.verify(f)
			}
		}
		fast = fast && (!hashes.isAtEnd() || hashes.began.IsZero())
		if !fast && rp.rotFound.Swap(false) {
			fast = true
			hashes = scrubCursor{}
		}
		credit = min(credit, 0) + scrubBytesPerTick
		if fast {
			credit = fastBytesPerTick
		}
		for credit > 0 && ctx.Err() == nil {
			f, found := hashes.next(rp, shortestPass)
			if !found {
				break
			}
			rp.verify(f)
			credit -= max(f.Size, leastScrubBytes)
			if hashes.isAtEnd() {
				break
			}
		}
	}
}
