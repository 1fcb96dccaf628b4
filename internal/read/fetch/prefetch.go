package fetch

import (
	"time"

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

// expectLocked prefetches what nextRange gave. The requests leave with the read's own, and take the same way.
func (f *Fetcher) expectLocked(rec object.Record, next []placement.Prefetch, now time.Duration) {
	for _, p := range next {
		f.prefetchLocked(machine.Want{Record: rec, Priority: machine.Soon}, p.Piece.Index, p.Chunks, func(object.ChunkSet) {}, now)
	}
}

// Prefetch brings chunks of a piece into the site, and offers them to placement. It doesn't wait.
// Unless they are wanted soon, they give way to every read. done is called at the end, and must not block.
func (f *Fetcher) Prefetch(rec object.Record, piece int, chunks object.ChunkSet, soon bool, done func(failed object.ChunkSet)) {
	priority := machine.Background
	if soon {
		priority = machine.Soon
	}
	f.step(func(now time.Duration) {
		f.prefetchLocked(machine.Want{Record: rec, Priority: priority}, piece, chunks, done, now)
	})
}

// A prefetch waits for chunks only so that they are fetched.
type prefetch struct {
	left   int
	failed object.ChunkSet
	done   func(failed object.ChunkSet)
}

func (p *prefetch) deliver(r machine.Result) {
	if r.Chunk == machine.ChunkHashes {
		return
	} else if r.Err != nil {
		p.failed |= object.Only(r.Chunk)
	}
	p.left--
	if p.left == 0 {
		p.done(p.failed)
	}
}

// prefetchLocked completes a want for each of some chunks that the box lacks.
func (f *Fetcher) prefetchLocked(want machine.Want, piece int, chunks object.ChunkSet, done func(failed object.ChunkSet), now time.Duration) {
	rec := want.Record
	p := &prefetch{done: done}
	want.Waiter = p
	want.Optional = true
	hashes := object.ChunkHashes(f.Cache.InMemory(rec, machine.ChunkHashes).Data)
	for chunk := piece * object.PieceChunks; chunk < min(rec.Chunks(), (piece+1)*object.PieceChunks); chunk++ {
		if chunks.Has(chunk) && !f.Cache.Has(rec, chunk) {
			p.left++
			want.Chunk = chunk
			f.wantLocked(want, hashes, now)
		}
	}
	if p.left == 0 {
		done(0)
	}
}
