package voting

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

// barrierPause spaces the attempts at a barrier that fail at once. Most take a second, and watch for a leader meanwhile.
const barrierPause = 50 * time.Millisecond

// retake puts a box back in its seat once it has passed a barrier: an entry that was made, and
// committed by the others, while this box was out of Raft. What is on its disk no longer matters:
//
//   - Whatever it once acknowledged either lies before the barrier, and is in the replica, or can never be committed.
//   - Whoever it once voted for, in whatever term, campaigned with a log that lacks the barrier. A majority without
//     this box has the barrier, so that candidate had won already, in a term no later than the barrier's, or never will.
//
// No change of members is needed, so any number of boxes do this at once, and the voter set never shrinks.
func (v *Voter) retake(ctx context.Context) error {
	passed := v.barrier.drop()
	summary := v.Replica.Catalog.Summary()
	seat, listed := summary.VoterSet.SeatOf(v.Net.Self().Box)
	if !passed || !listed {
		return nil
	}
	return v.sitAfresh(ctx, seat.ID, summary)
}

// A barrier is the attempt, in the background, to have such an entry committed. The zero barrier is not raised.
type barrier struct {
	over   context.Context // ends when the attempt does
	stop   context.CancelFunc
	trying sync.WaitGroup
	passed bool
}

// raise begins the attempt, unless it has begun, and returns a context that ends with it.
func (b *barrier) raise(ctx context.Context, commit func(context.Context) error) context.Context {
	if b.over != nil {
		return b.over
	}
	ctx, stop := context.WithCancel(ctx)
	b.over = ctx
	b.stop = stop
	b.trying.Go(func() {
		defer stop()
		for commit(ctx) != nil {
			if !sleep.For(ctx, barrierPause) {
				return
			}
		}
		b.passed = true
	})
	return ctx
}

// passing is closed when the attempt ends. It is nil if there is none.
func (b *barrier) passing() <-chan struct{} {
	if b.over == nil {
		return nil
	}
	return b.over.Done()
}

// drop ends and forgets the attempt, and reports whether it had succeeded.
func (b *barrier) drop() bool {
	if b.over == nil {
		return false
	}
	b.stop()
	b.trying.Wait()
	passed := b.passed
	b.over = nil
	b.stop = nil
	b.passed = false
	return passed
}
