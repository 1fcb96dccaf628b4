package machine

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A tally is what a box learns from the answers to all its Transfers, joined or not. It needs no lock.
// Two Steps that change it at once may each miss the other's change, which costs at most a request made sooner or later.
type tally struct {
	view View
	// dealings has a *dealings for each box that has been asked.
	dealings sync.Map
	hedges   hedgeBudget
	// Starts are likely until startsUntil.
	startsUntil duration
	// backlog is the longest that a box has lately taken over the start of a read that it did send, and backlogAt is when that came.
	backlog, backlogAt duration
	counts             struct{ remoteChunks, remoteBytes, mateChunks, hedges, badChunks, failures atomic.Int64 }
}

// Stats reports the counts.
func (t *tally) Stats() Stats {
	return Stats{
		RemoteChunks: t.counts.remoteChunks.Load(),
		RemoteBytes:  t.counts.remoteBytes.Load(),
		MateChunks:   t.counts.mateChunks.Load(),
		Hedges:       t.counts.hedges.Load(),
		BadChunks:    t.counts.badChunks.Load(),
		Failures:     t.counts.failures.Load(),
	}
}

// dealings are how one box has answered.
type dealings struct {
	// sentAt is when it last sent bytes that it was asked for. A site-mate's count only if they are right.
	sentAt duration
	// ignoredAt is when it was first given up on or overtaken, if it was running and has answered nothing since. Otherwise it is zero.
	ignoredAt duration
}

func (t *tally) dealingsWith(box roster.Box) *dealings {
	d, ok := t.dealings.Load(box)
	if !ok {
		d, _ = t.dealings.LoadOrStore(box, new(dealings))
	}
	return d.(*dealings)
}

// noteAnswer follows any word from a box about a chunk. It shows that the box is not mute.
func (t *tally) noteAnswer(from roster.Box) *dealings {
	d := t.dealingsWith(from)
	d.ignoredAt.set(0)
	return d
}

// ownDelay is what the box's own lateness adds to each answer.
func (t *tally) ownDelay() time.Duration {
	return min(lagTurns*max(0, t.view.Lag()-slack), renewAfter)
}

type duration struct{ nanoseconds atomic.Int64 }

func (d *duration) get() time.Duration   { return time.Duration(d.nanoseconds.Load()) }
func (d *duration) set(to time.Duration) { d.nanoseconds.Store(int64(to)) }

// A hedgeBudget counts the hedges and retries that chunks have yet to pay for.
type hedgeBudget struct{ bits atomic.Uint64 }

func (h *hedgeBudget) spent() float64 { return math.Float64frombits(h.bits.Load()) }

// add spends so many, or gives them back. It never goes below zero.
func (h *hedgeBudget) add(hedges float64) {
	for {
		was := h.bits.Load()
		is := math.Float64bits(max(0, math.Float64frombits(was)+hedges))
		if is == was || h.bits.CompareAndSwap(was, is) {
			return
		}
	}
}
