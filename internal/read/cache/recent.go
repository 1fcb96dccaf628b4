package cache

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A box's first read of a small object costs a hop to another box, and its second should not. So the latest of those that
// were given no demand copy stay in memory. They are no copies: nothing is written of them, and no neighbour is told.

const (
	// maxRecentBytes is about a minute of a box's first reads. A small box gives them one part in hotBytesPerRecent of what hot chunks may take.
	maxRecentBytes    = 32 << 20
	hotBytesPerRecent = 4
	// One leaves when it has gone unread for recentTicks, so a box that has lost its readers gives the memory back.
	recentTicks = uint32(5 * time.Minute / tickEvery)
)

// Remember keeps the only chunk of a version, which the caller has verified, until newer ones push it out. It keeps
// a copy, since data may be part of a far larger buffer.
func (c *Cache) Remember(rec object.Record, data []byte) {
	chunk := buffer.Get(len(data))
	defer chunk.Release()
	copy(chunk.Data, data)
	c.recent.keep(keyOf(rec.Version, 0), remembered{chunk: chunk, root: rec.Root})
}

// Recall gives what Remember has kept of a version, with a reference, or else no bytes.
func (c *Cache) Recall(rec object.Record) buffer.Bytes {
	if rec.Chunks() != 1 {
		return buffer.Bytes{}
	}
	return c.recent.chunk(&rec, 0)
}

// ForgetRecent lets go of all that Remember has kept.
func (c *Cache) ForgetRecent() {
	c.recent.mu.Lock()
	defer c.recent.mu.Unlock()
	c.recent.chunks.Purge()
}
