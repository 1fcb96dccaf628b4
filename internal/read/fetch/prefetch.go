package fetch

import (
	"sync/atomic"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/fetch/machine"
)

// nextRange tells placement of a client's span, and returns what it chooses to prefetch for the one after.
func (f *Fetcher) nextRange(rec object.Record, span object.Span) []placement.Prefetch {
	if span.Length == rec.Size {
		return nil
	}
	return f.Placement.Ranged(rec, span)
}

// expect prefetches what nextRange gave. The requests leave with the read's own, and take the same way.
func (b *batch) expect(rec *object.Record, next []placement.Prefetch) {
	for _, p := range next {
		b.prefetch(&machine.Want{Record: *rec, Priority: machine.Soon}, p.Piece.Index, p.Chunks, func(object.ChunkSet) {})
	}
}

// Prefetch brings chunks of a piece into the site, and offers them to placement. It doesn't wait.
// Unless they are wanted soon, they give way to every read. done is called at the end, and must not block.
func (f *Fetcher) Prefetch(rec object.Record, piece int, chunks object.ChunkSet, soon bool, done func(failed object.ChunkSet)) {
	want := machine.Want{Record: rec, Priority: machine.Background}
	if soon {
		want.Priority = machine.Soon
	}
	b := f.newBatch()
	b.prefetch(&want, piece, chunks, done)
	b.send()
}

// A prefetch waits for chunks only so that they are fetched.
type prefetch struct {
	left   atomic.Int32
	failed atomic.Uint32 // an object.ChunkSet
	done   func(failed object.ChunkSet)
}

func (p *prefetch) deliver(r machine.Result) {
	if r.Chunk == machine.ChunkHashes {
		return
	} else if r.Err != nil {
		p.failed.Or(uint32(object.Only(r.Chunk)))
	}
	if p.left.Add(-1) == 0 {
		p.done(object.ChunkSet(p.failed.Load()))
	}
}

// wholePiece has every chunk of a piece.
const wholePiece = ^object.ChunkSet(0)

// prefetch completes a want for each of some chunks that the box lacks.
func (b *batch) prefetch(want *machine.Want, piece int, chunks object.ChunkSet, done func(failed object.ChunkSet)) {
	rec := &want.Record
	p := &prefetch{done: done}
	want.Waiter = p
	want.Optional = true
	lacking := make([]int, 0, object.PieceChunks)
	b.on(rec.Version, func() {
		for chunk := piece * object.PieceChunks; chunk < min(rec.Chunks(), (piece+1)*object.PieceChunks); chunk++ {
			if chunks.Has(chunk) && !b.f.Cache.Has(*rec, chunk) {
				lacking = append(lacking, chunk)
			}
		}
		p.left.Store(int32(len(lacking)))
		hashes := object.ChunkHashes(b.f.Cache.InMemory(*rec, machine.ChunkHashes).Data)
		for _, want.Chunk = range lacking {
			b.want(want, hashes)
		}
	})
	if len(lacking) == 0 {
		done(0)
	}
}
