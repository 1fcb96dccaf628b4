package cache

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A disk may be full or failing for only a moment, and in a cut a copy that is lost can't be fetched again. So a
// chunk that the disk refuses is served from memory, and is written once the disk takes it.

// maxRefusedBytes bounds that memory. Any more are lost.
const maxRefusedBytes = maxUnwrittenBytes

// Lasting is Held without the chunks that the disk has refused, which would not outlast the process.
func (c *Cache) Lasting(p object.Piece) object.ChunkSet {
	c.mu.RLock()
	defer c.mu.RUnlock()
	held := c.pieceLocked(p).held
	for chunk := p.Index * object.PieceChunks; chunk < (p.Index+1)*object.PieceChunks; chunk++ {
		if _, isRefused := c.refused[chunkKey{Version: p.Version, Chunk: chunk}]; isRefused {
			held &^= object.Only(chunk)
		}
	}
	return held
}

func (c *Cache) keepRefusedLocked(key chunkKey, data buffer.Bytes) {
	if c.refusedBytes+len(data.Data) > maxRefusedBytes {
		c.loseLocked(key)
		return
	}
	c.refused[key] = data.Hold()
	c.refusedBytes += len(data.Data)
}

func (c *Cache) removeRefusedLocked(key chunkKey) {
	data := c.refused[key]
	delete(c.refused, key)
	c.refusedBytes -= len(data.Data)
	data.Release()
}

// writeRefused stops at the first failure, so a disk that stays full costs each Flush one write. Hold writing.
func (c *Cache) writeRefused() {
	for {
		key, data, reserved := c.anyRefused()
		if data.Data == nil {
			return
		}
		err := c.pack.Put(key, data.Data, reserved)
		data.Release()
		if !c.noteRetry(key, err) {
			return
		}
	}
}

// anyRefused gives a chunk with a reference, or no bytes.
func (c *Cache) anyRefused() (key chunkKey, data buffer.Bytes, reserved int64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for key, data = range c.refused {
		break
	}
	return key, data.Hold(), c.reserved
}

func (c *Cache) noteRetry(key chunkKey, err error) (isWritten bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.losses.Add(1) // it would not outlast the process
		c.flushLaterLocked()
		return false
	}
	c.removeRefusedLocked(key)
	return true
}
