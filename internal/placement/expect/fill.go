package expect

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// Each of the fillers asks for one batch at a time. The fetcher paces them, and together they cover a long round trip.
	fillers        = 3
	maxBatchBytes  = 2 * object.PieceBytes
	maxBatchPieces = 64
	// maxQueued pieces are found by one survey, which is a megabyte. The next finds the rest.
	maxQueued = 1 << 16
	// After a batch that brought nothing, a filler rests for twice as long as last time. In a cut that is up to failedRest.
	// If the disk keeps nothing it is up to unkeptRest, or the uplink would carry the same bytes for ever.
	firstRest  = 50 * time.Millisecond
	failedRest = 2 * time.Second
	unkeptRest = 10 * time.Minute
)

// A queue is the pieces that the last survey found lacking.
type queue struct {
	mu     sync.Mutex
	pieces []object.Piece
	// hasFailed is set if a batch has, since the survey.
	hasFailed bool
	filled    chan struct{}
}

func (q *queue) replace(pieces []object.Piece) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pieces = pieces
	if q.hasFailed && len(pieces) > 0 { // pieces that can't be had must not always come first
		first := rand.IntN(len(pieces))
		q.pieces = slices.Concat(pieces[first:], pieces[:first])
	}
	q.hasFailed = false
	for range min(fillers, len(pieces)) {
		signal(q.filled)
	}
}

func (q *queue) next() (piece object.Piece, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.pieces) == 0 {
		q.pieces = nil
		return piece, false
	}
	piece = q.pieces[0]
	q.pieces = q.pieces[1:]
	return piece, true
}

func (q *queue) noteFailure() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.hasFailed = true
}

// batchFrom takes the next pieces that are still lacking, and leases them so that they are kept.
func (h *Holder) batchFrom(next func() (object.Piece, bool)) (batch []placement.Lack) {
	plan := h.plan.Load()
	var file object.Record
	for bytes := int64(0); bytes < maxBatchBytes && len(batch) < maxBatchPieces; {
		piece, ok := next()
		if !ok {
			break
		}
		if file.Version != piece.Version {
			file = fileAt(h.Ledger, piece.Version)
		}
		if piece.Index >= file.Pieces() || h.has(file, piece.Index) || plan.innermost(file.Name) == "" {
			continue
		}
		h.Placement.Lease(file, piece.Index)
		batch = append(batch, placement.Lack{Record: file, Piece: piece.Index, Mate: plan.holderOf(file.Name, piece.Index, h.self.Box)})
		bytes += roomFor(file, piece.Index)
	}
	return batch
}

// fetch brings a batch, and says how many of its pieces the box then has.
func (h *Holder) fetch(ctx context.Context, batch []placement.Lack, soon bool) (kept int, anyFailed bool) {
	h.Placement.BeforeGuesses(func() { anyFailed = h.Fill(ctx, batch, soon) })
	h.Cache.Flush() // or a disk that fails every write would seem to have kept them
	for _, lack := range batch {
		if h.has(lack.Record, lack.Piece) {
			kept++
		}
	}
	return kept, anyFailed
}

// fill fetches from the queue until ctx ends.
func (h *Holder) fill(ctx context.Context) {
	var rest time.Duration
	unkept := 0
	for ctx.Err() == nil {
		batch := h.batchFrom(h.queue.next)
		if len(batch) == 0 {
			select {
			case <-h.queue.filled:
			case <-ctx.Done():
			}
			continue
		}
		kept, anyFailed := h.fetch(ctx, batch, false)
		if kept < len(batch) {
			h.queue.noteFailure()
		}
		switch {
		case kept > 0:
			rest = 0
			unkept = 0
			h.keepsNothing.Store(false)
		case anyFailed:
			rest = min(max(firstRest, 2*rest), failedRest)
		default:
			rest = min(max(firstRest, 2*rest), unkeptRest)
			unkept++
			if unkept >= unkeptBatches {
				h.keepsNothing.Store(true)
			}
		}
		sleep.For(ctx, rest)
		if h.queue.isEmpty() {
			h.hurry() // to count what has come, and to try again for the rest
		}
	}
}

func (q *queue) isEmpty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.pieces) == 0
}

// followChanges fetches the start of each new version at once, and leaves what doesn't fit in a batch to a survey.
func (h *Holder) followChanges(ctx context.Context) {
	for {
		var names []object.Name
		select {
		case name := <-h.changed:
			names = append(names, name)
		case <-ctx.Done():
			return
		}
		for len(h.changed) > 0 && len(names) < maxBatchPieces {
			names = append(names, <-h.changed)
		}
		lacking, isAllAdmitted := h.surveyNames(slices.Compact(names))
		left := queue{pieces: lacking}
		batch := h.batchFrom(left.next)
		if !isAllAdmitted || !left.isEmpty() {
			h.hurry()
		}
		if len(batch) > 0 {
			if kept, _ := h.fetch(ctx, batch, true); kept < len(batch) {
				h.hurry()
			}
		}
	}
}

// surveyNames is a survey of a few names, in the room that is left.
func (h *Holder) surveyNames(names []object.Name) (lacking []object.Piece, isAllAdmitted bool) {
	h.leftMu.Lock()
	defer h.leftMu.Unlock()
	s := survey{Holder: h, plan: h.plan.Load(), left: h.left}
	isAllAdmitted = true
	for _, name := range names {
		if newest, ok := h.Ledger.Before(name, math.MaxUint64); ok && s.version(newest).NoRoom > 0 {
			isAllAdmitted = false
		}
	}
	h.left = s.left
	return s.lacking, isAllAdmitted
}
