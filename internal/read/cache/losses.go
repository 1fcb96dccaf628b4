package cache

import (
	"errors"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

// Losses counts the times that a copy could not be written or read, or was found bad. What was held before one may no longer be.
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

// noteFailedRead drops what needs a value that was bad or unreadable. A disk that hangs says nothing against it, and the
// copy may be its site's only one in a cut, so that only hides it. Either counts as a loss.
func (c *Cache) noteFailedRead(key chunkKey, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := c.versions[key.Version]
	if held == nil || !errors.Is(err, store.ErrStalled) {
		c.loseLocked(key)
		return
	}
	c.losses.Add(1)
	for i := range held.pieces {
		held.pieces[i].hasStalled = true
	}
}

// Verify hashes what a demand copy has of a piece, and drops that if it is bad. It fails if the disk hangs.
func (c *Cache) Verify(rec object.Record, piece int) error {
	for chunk := piece * object.PieceChunks; chunk < (piece+1)*object.PieceChunks; chunk++ {
		data := c.demandChunk(rec, chunk, object.ChunkHashes.Verify)
		data.Release()
	}
	if c.pack.Hangs() {
		return store.ErrStalled
	}
	return nil
}
