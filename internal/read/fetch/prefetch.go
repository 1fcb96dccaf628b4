package fetch

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
)

// nextStart is where a reader who goes on from a span will wait next. It is empty if that is on this box, or nowhere.
func (f *Fetcher) nextStart(rec object.Record, span object.Span) object.Span {
	next := rec.NextStart(span)
	for chunk, end := next.Chunks(); chunk < end && next.Length > 0; chunk++ {
		if !f.Cache.Has(rec, chunk) || f.Scent.Leads(rec.Name, chunk/object.PieceChunks)[0].Box == f.self.Box {
			return next // a lead hears even of what it has, so as to keep it
		}
	}
	return object.Span{}
}

// hintLocked tells the leads of a span that a read is likely to begin with it. The hint leaves with the read's own request.
func (f *Fetcher) hintLocked(rec object.Record, next object.Span, now time.Duration) {
	first, end := next.Chunks()
	for first < end && next.Length > 0 {
		piece := first / object.PieceChunks
		count := min(end, (piece+1)*object.PieceChunks) - first
		if lead, needed := f.leadFor(rec, piece); needed && lead == f.self.Box {
			f.expectLocked(rec, first, count, now)
		} else if needed {
			f.requests.add(lead, run{version: rec.Version, first: first, count: count, hint: true})
		}
		first += count
	}
}

func (f *Fetcher) expectLocked(rec object.Record, first, count int, now time.Duration) {
	span := object.Span{Offset: int64(first) * object.ChunkBytes, Length: int64(count) * object.ChunkBytes}
	for piece, end := span.Pieces(); piece < end; piece++ {
		if chunks := f.Placement.Expect(rec, piece, span.In(piece)); chunks != 0 {
			f.prefetchLocked(rec, piece, chunks, machine.Soon, func(object.ChunkSet) {}, now)
		}
	}
}

// Prefetch brings chunks of a piece into the site, and offers them to placement. It doesn't wait.
// Unless they are wanted soon, they give way to every read. done is called at the end, and must not block.
func (f *Fetcher) Prefetch(rec object.Record, piece int, chunks object.ChunkSet, soon bool, done func(failed object.ChunkSet)) {
	priority := machine.Background
	if soon {
		priority = machine.Soon
	}
	f.step(func(now time.Duration) { f.prefetchLocked(rec, piece, chunks, priority, done, now) })
}

// A prefetch waits for chunks only so that they are fetched.
type prefetch struct {
	left   int
	failed object.ChunkSet
	done   func(failed object.ChunkSet)
}

func (p *prefetch) deliver(r machine.Result) {
	if r.Chunk == machine.Sums {
		return
	} else if r.Err != nil {
		p.failed |= object.Only(r.Chunk)
	}
	if p.left--; p.left == 0 {
		p.done(p.failed)
	}
}

func (f *Fetcher) prefetchLocked(rec object.Record, piece int, chunks object.ChunkSet, priority machine.Priority, done func(failed object.ChunkSet), now time.Duration) {
	p, sums := &prefetch{done: done}, object.Sums(f.Cache.InMemory(rec, machine.Sums))
	for chunk := piece * object.PieceChunks; chunk < min(rec.Chunks(), (piece+1)*object.PieceChunks); chunk++ {
		if chunks.Has(chunk) && !f.Cache.Has(rec, chunk) {
			p.left++
			f.wantLocked(machine.Want{Waiter: p, Record: rec, Chunk: chunk, Priority: priority, Direct: true, Optional: true}, sums, now)
		}
	}
	if p.left == 0 {
		done(0)
	}
}
