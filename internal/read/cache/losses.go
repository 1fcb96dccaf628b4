package cache

import (
	"errors"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

// Losses counts the times that a copy could not be written, or was found bad. What was held before one may no longer be.
func (c *Cache) Losses() uint64 { return c.losses.Load() }

// loseLocked drops whatever is of no use without a chunk, or without a version's ChunkHashes.
func (c *Cache) loseLocked(key chunkKey) {
	before := c.heldBlocks
	if key.Chunk == hashesChunk {
		c.dropVersionLocked(key.Version)
	} else {
		c.dropLocked(object.Piece{Version: key.Version, Index: key.Chunk / object.PieceChunks})
	}
	if c.heldBlocks < before {
		c.losses.Add(1)
	}
}

// Verify hashes what a demand copy has of a piece, and drops that if it is bad. It fails, and drops nothing, if the disk hangs.
func (c *Cache) Verify(rec object.Record, piece int) error {
	held := c.Held(object.Piece{Version: rec.Version, Index: piece})
	for chunk := piece * object.PieceChunks; chunk < (piece+1)*object.PieceChunks; chunk++ {
		if !held.Has(chunk) {
			continue
		}
		var firstByte [1]byte
		if err := c.pack.Read(keyOf(rec.Version, chunk), firstByte[:]); errors.Is(err, store.ErrStalled) {
			return err
		}
		data := c.demandChunk(rec, chunk, object.ChunkHashes.Verify)
		data.Release()
	}
	return nil
}
