package engine

import (
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/sys/buffer"
)

// KeepOrdered stores a chunk that a standing order has brought, if it is worth its room like any other demand copy.
func (e *Engine) KeepOrdered(rec object.Record, chunk int, data []byte, hashes object.ChunkHashes) {
	if e.Cache.InCopy(rec, chunk) {
		return
	}
	piece := rec.PieceOf(chunk)
	f := e.facts(rec, piece.Index)
	e.mu.Lock()
	defer e.mu.Unlock()
	worth, news := e.table.Ordered(f, object.Only(chunk), e.now())
	e.spread(&rec, piece, news)
	if !e.putLocked(rec, chunk, buffer.Bytes{Data: data}, hashes, worth) {
		e.table.Missed(piece, object.Only(chunk))
		return
	}
	if c := e.syncLocked(piece); piece.Index == 0 && c.Held == object.Only(chunk) {
		e.decide(placement.Ahead, rec.Version, rec.Name, "a standing order brought it while it was being saved")
	}
}

// ExpectOrdered has a version kept when it comes, though it is being fetched and was not sent.
func (e *Engine) ExpectOrdered(rec object.Record) {
	for piece := range rec.Pieces() {
		f := e.facts(rec, piece)
		e.mu.Lock()
		_, news := e.table.Ordered(f, object.ChunksIn(int64(f.Bytes)), e.now())
		e.spread(&rec, f.Piece, news)
		e.mu.Unlock()
	}
}
