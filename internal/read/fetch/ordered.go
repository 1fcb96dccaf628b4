package fetch

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
)

// A standing order may still be bringing a version when its first reader comes. To the machine, the order is then one
// more source, under this box's own name. So it is waited for, hedged and verified like any other.

// orderWait is how long an order is expected to take over the rest of a version, on a thin link.
const orderWait = 200 * time.Millisecond

// orderSource is the first source to try, if there is one.
func (f *Fetcher) orderSource(rec *object.Record) []machine.Source {
	sources := make([]machine.Source, 0, 8)
	if f.Orders.IsComing(rec) {
		sources = append(sources, machine.Source{Box: f.self.Box, Site: f.self.Site, Role: machine.Referred, Mate: true, RTT: orderWait})
	}
	return sources
}

// askOrder answers the machine's request of an order. A chunk that has yet to come will be brought by Ordered.
func (f *Fetcher) askOrder(v object.Version, chunk int) {
	rec, _ := f.Catalog.Lookup(v)
	hashes, data := f.Orders.Chunk(&rec, chunk)
	if chunk == machine.ChunkHashes {
		data = hashes
	}
	if data != nil {
		f.Ordered(v, chunk, data)
	} else if !f.Orders.IsComing(&rec) {
		f.step(func(time.Duration) { f.machine.Refused(f.self.Box, v, chunk, machine.Absent, nil) })
	}
}

// Ordered gives a chunk that an order has brought to whoever is waiting for it.
func (f *Fetcher) Ordered(v object.Version, chunk int, data []byte) {
	if f.fetching(v, chunk) {
		c := machine.Chunk{From: f.self.Box, Version: v, Chunk: chunk, Data: data, Hash: object.Sum(data), Fetched: true}
		f.step(func(now time.Duration) { f.machine.Arrived(c, now) })
	}
}

// FetchUnsent gets a version that an order has failed to bring. It doesn't wait.
func (f *Fetcher) FetchUnsent(rec object.Record) {
	f.step(func(now time.Duration) {
		for chunk := range rec.Chunks() {
			f.machine.Refused(f.self.Box, rec.Version, chunk, machine.Absent, nil)
		}
		for piece := range rec.Pieces() {
			f.prefetchLocked(rec, piece, object.ChunksIn(rec.PieceSpan(piece).Length), machine.Soon, func(object.ChunkSet) {}, now)
		}
	})
}
