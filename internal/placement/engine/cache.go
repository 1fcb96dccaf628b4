package engine

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A Cache stores the demand copies that the engine chooses. read/cache is the real one, and describes each method.
type Cache interface {
	Has(rec object.Record, chunk int) bool
	InCopy(rec object.Record, chunk int) bool
	OnFloor(object.Record) bool
	ChunkHashes(object.Record) (object.ChunkHashes, bool)
	Held(object.Piece) object.ChunkSet
	Pieces(object.Version) []object.Piece
	// Put returns store.ErrBudgetFull if something must be dropped first.
	Put(rec object.Record, chunk int, data buffer.Bytes, hashes object.ChunkHashes) error
	Remember(rec object.Record, data []byte)
	Recall(object.Record) buffer.Bytes
	ForgetRecent()
	Drop(object.Piece) (room int64)
	Freed() int64
	GiveBack(bytes int64)
}
