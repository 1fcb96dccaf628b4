package cache

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

const (
	// memoryBytes is enough for the starts of several hundred hot objects. The page cache has the rest.
	memoryBytes = 8 << 20
	// entryBytes is the bookkeeping charged for each chunk, so that tiny ones are bounded too.
	entryBytes = 256
	// floorRecheck is how long memory may stand in for a floor copy. Without a limit, a copy
	// could rot unnoticed for just as long as it was popular.
	floorRecheck = 2 * time.Second
)

type chunkKey struct {
	version object.Version
	index   int
}

// memory keeps chunks that were verified lately, to spare hot reads the disk and the hash.
// All of them are also on the disk, so they need no place in its budget.
type memory struct {
	mu     sync.Mutex
	chunks *simplelru.LRU[chunkKey, *remembered]
	bytes  int
}

func newMemory() *memory {
	m := &memory{}
	// This fails only for a size that is not positive.
	m.chunks, _ = simplelru.NewLRU(math.MaxInt, m.evicted)
	return m
}

func (m *memory) evicted(_ chunkKey, r *remembered) {
	m.bytes -= r.chunk.Footprint() + entryBytes
	r.chunk.Release()
}

// A remembered chunk is in memory.
type remembered struct {
	chunk buffer.Bytes
	// root is that of the record against which it was verified. Another history may give the same number to other bytes.
	root object.Hash
	// until is set for a floor copy's chunk, and recheck once a read of it has been answered from here.
	until   time.Time
	recheck bool
}

// chunk finds a chunk, and gives the caller a reference. If it returns a time, the caller must have the floor copy read again then.
func (m *memory) chunk(key chunkKey, root object.Hash) (_ buffer.Bytes, recheck time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r, ok := m.chunks.Get(key)
	switch {
	case !ok || r.root != root:
		return buffer.Bytes{}, recheck
	case r.until.IsZero() || r.recheck:
		return r.chunk.Hold(), recheck
	case time.Now().After(r.until):
		m.chunks.Remove(key)
		return buffer.Bytes{}, recheck
	}
	r.recheck = true
	return r.chunk.Hold(), r.until
}

func (m *memory) keepFloor(key chunkKey, root object.Hash, chunk buffer.Bytes) {
	m.keep(key, remembered{chunk: chunk, root: root, until: time.Now().Add(floorRecheck)})
}

// keep takes its own reference.
func (m *memory) keep(key chunkKey, r remembered) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if old, ok := m.chunks.Peek(key); ok && old.root == r.root {
		return
	}
	m.chunks.Remove(key)
	r.chunk = r.chunk.Hold()
	m.chunks.Add(key, &r)
	m.bytes += r.chunk.Footprint() + entryBytes
	for m.bytes > memoryBytes {
		m.chunks.RemoveOldest()
	}
}

func (m *memory) forget(key chunkKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.chunks.Remove(key)
}

// recheckFloor reads a floor copy's chunk once more, after memory has stood in for it. So
// any read of a corrupt floor copy leads to its repair, even a read that memory answered.
func (c *Cache) recheckFloor(rec object.Record, key chunkKey, at time.Time) {
	time.AfterFunc(max(time.Until(at), time.Millisecond), func() {
		c.memory.forget(key)
		chunk, _ := c.floor.BufferedChunk(rec, key.index) // the store itself reports rot
		chunk.Release()
	})
}
