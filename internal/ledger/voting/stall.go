package voting

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

// stalledAfter is how long one write may take. With an election after it, that is still less than a lease.
const stalledAfter = 3 * time.Second

// diskWork is since when a goroutine has been waiting for the disk, if it is.
type diskWork struct{ since atomic.Pointer[time.Time] }

func (w *diskWork) begin() { w.since.Store(new(time.Now())) }
func (w *diskWork) end()   { w.since.Store(nil) }

func (w *diskWork) isOverdue() bool {
	since := w.since.Load()
	return since != nil && time.Since(*since) > stalledAfter
}

func (n *node) isStalled() bool { return n.saving.isOverdue() || n.applying.isOverdue() }

// waitOutStall holds Raft still for as long as the disk does not answer. Heartbeats need no disk, so they would keep a
// leader in office that can commit nothing, and a follower in a seat where it is of no use.
// To the others it is a pause: they elect another leader, and fill the seat. Nothing is forgotten, so it may just carry on.
func (n *node) waitOutStall(ctx context.Context) {
	if !n.isStalled() {
		return
	}
	n.voter.Log.Error("this box's disk does not answer, so it takes no part in voting until it does")
	for n.isStalled() && sleep.For(ctx, tickEvery) {
	}
}
