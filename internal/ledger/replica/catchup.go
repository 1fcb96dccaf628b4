package replica

import (
	"context"
	"time"
)

// longestCatchUp leaves a read time to be answered within 10 s.
const longestCatchUp = 8 * time.Second

// WithCatchUpTime bounds a wait for entries that were committed before the call. The time allowed is for the network, so that a box
// which is cut off soon refuses. What the disk takes meanwhile is added to it, until a confirmation shows that no such entry is missing.
func (r *Replica) WithCatchUpTime(ctx context.Context, allowed time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	began := time.Now()
	diskBefore := r.diskTime()
	var review func()
	review = func() {
		left := min(allowed+r.diskTime()-diskBefore, longestCatchUp) - time.Since(began)
		if left <= 0 || ctx.Err() != nil || r.Lease.AsOf().After(began) {
			cancel()
			return
		}
		time.AfterFunc(max(left, allowed/10), review) // during a sync, what is left stays the same however little it is
	}
	first := time.AfterFunc(allowed, review)
	return ctx, func() {
		first.Stop()
		cancel()
	}
}

// diskTime is how long the replica has spent writing entries. It may count a write twice at the instant of its end.
func (r *Replica) diskTime() (total time.Duration) {
	since := r.writingSince.Load()
	if since != nil {
		total = time.Since(*since)
	}
	return total + time.Duration(r.wroteFor.Load())
}

// WriteTime is how long the disk has taken over the run that it is writing, or else took over the last.
func (r *Replica) WriteTime() time.Duration {
	if since := r.writingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return time.Duration(r.lastWroteFor.Load())
}
