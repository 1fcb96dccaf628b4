package cache

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/cache/pack"
	"harborline.example/tidewater/internal/sys/buffer"
)

const (
	// leastMemoryBytes is enough for the starts of a few hundred hot objects.
	leastMemoryBytes = 8 << 20
	// entryBytes is the bookkeeping charged for each chunk, a record for its recheck included, so that tiny ones are bounded too.
	entryBytes = 768
	// Time is counted in ticks, so that a hit reads no clock.
	tickEvery = 2 * time.Second
	// A chunk enters memory when it is read twice in hotTicks, and leaves when it has gone unread for as long. So the
	// memory in use follows the rate of reads. The page cache has the rest.
	hotTicks = 2
)

type chunkKey = pack.Key

func keyOf(v object.Version, chunk int) chunkKey { return chunkKey{Version: v, Chunk: chunk} }

// memory keeps verified chunks, to spare their reads the disk and the check, or another box. They need no place in the disk's budget.
type memory struct {
	ticks atomic.Uint32
	// A chunk leaves when it has gone unread for lifeTicks.
	lifeTicks uint32

	mu           sync.Mutex
	chunks       *simplelru.LRU[chunkKey, *remembered]
	bytes, limit int64
	// rechecks are the chunks that have stood in for a floor copy since that was last read, oldest first.
	rechecks []recheck
}

// A remembered chunk is in memory.
type remembered struct {
	chunk buffer.Bytes
	// root is that of the record against which it was verified. Another history may give the same number to other bytes.
	root object.Hash
	// readAt is the tick of its last read.
	readAt                 uint32
	ofFloor, awaitsRecheck bool
}

func newMemory(limit int64, lifeTicks uint32) *memory {
	m := &memory{limit: limit, lifeTicks: lifeTicks}
	// This fails only for a size that is not positive.
	m.chunks, _ = simplelru.NewLRU(math.MaxInt, m.evicted)
	return m
}

func (m *memory) evicted(_ chunkKey, r *remembered) {
	m.bytes -= int64(r.chunk.Footprint()) + entryBytes
	r.chunk.Release()
}

// LimitMemory lets chunks that are read often take so many bytes, and recent ones a share more. Call it before the first read.
func (c *Cache) LimitMemory(bytes int64) {
	bytes = max(bytes, leastMemoryBytes)
	c.checksums.limitFor(bytes)
	c.memory.setLimit(bytes)
	c.recent.setLimit(min(bytes/hotBytesPerRecent, maxRecentBytes))
}

func (m *memory) setLimit(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.limit = bytes
}

// MemoryBytes is how many they take now.
func (c *Cache) MemoryBytes() int64 { return c.memory.size() + c.recent.size() }

func (m *memory) size() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes
}

func (m *memory) has(rec *object.Record, index int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	r, ok := m.chunks.Peek(keyOf(rec.Version, index))
	return ok && r.root == rec.Root
}

// chunk finds a chunk, and gives the caller a reference.
func (m *memory) chunk(rec *object.Record, index int) buffer.Bytes {
	key := keyOf(rec.Version, index)
	m.mu.Lock()
	defer m.mu.Unlock()
	r, ok := m.chunks.Peek(key)
	if !ok || r.root != rec.Root {
		return buffer.Bytes{}
	}
	now := m.ticks.Load()
	if r.readAt != now { // moving it at every read would have the cores take the list from each other
		r.readAt = now
		m.chunks.Get(key)
	}
	if r.ofFloor && !r.awaitsRecheck {
		r.awaitsRecheck = true
		m.rechecks = append(m.rechecks, recheck{record: new(*rec), index: index, since: now})
	}
	return r.chunk.Hold()
}

// keep takes its own reference.
func (m *memory) keep(key chunkKey, r remembered) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if old, ok := m.chunks.Peek(key); ok && old.root == r.root {
		return
	}
	if r.ofFloor && int64(len(m.rechecks)) > m.limit/entryBytes { // a recheck outlasts its chunk, so they need a bound of their own
		return
	}
	m.chunks.Remove(key)
	r.chunk = r.chunk.Hold()
	r.readAt = m.ticks.Load()
	m.chunks.Add(key, &r)
	m.bytes += int64(r.chunk.Footprint()) + entryBytes
	for m.bytes > m.limit {
		m.chunks.RemoveOldest()
	}
}

func (m *memory) forget(key chunkKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.chunks.Remove(key)
}

// tick moves time on, and lets go of the chunks that have gone unread for too long.
func (m *memory) tick() {
	m.ticks.Add(1)
	for m.expireOldest() {
	}
}

func (m *memory) expireOldest() (expired bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	key, r, ok := m.chunks.GetOldest()
	return ok && m.ticks.Load()-r.readAt > m.lifeTicks && m.chunks.Remove(key)
}
