// Package cache keeps a box's demand copies, and reads whatever bytes the box has at hand.
//
// A demand copy is a file for each chunk, so it can be partial, and the budget is exact.
// Nothing here is synced: every chunk is verified when it is read, and a bad one is simply
// not held. The cache decides nothing. Package placer says what to keep.
package cache

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

// A Cache is the bytes that a box can serve without asking another.
type Cache struct {
	disk   store.Disk
	budget *store.Budget
	floor  *store.Floor
	memory *memory

	// writing is held while files change. Readers never take it.
	writing   sync.Mutex
	unwritten unwritten

	mu       sync.RWMutex
	versions map[object.Version]*copyOf
}

// copyOf is what is held of one version.
type copyOf struct {
	pieces    []heldPiece // in order. Most versions have one, for which a map would take ten times the room
	sums      object.Sums // nil until first needed after a start
	sumsBytes int64       // of its file, if it has one
}

type heldPiece struct {
	index   int32
	lengths [object.PieceChunks]int32 // of each chunk, or zero
}

// find is where a piece is, or would go. c may be nil.
func (c *copyOf) find(index int) (at int, ok bool) {
	if c == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(c.pieces, index, func(p heldPiece, index int) int { return int(p.index) - index })
}

// Open finds the demand copies on a disk, and charges them to the budget.
func Open(disk store.Disk, budget *store.Budget, floor *store.Floor) (*Cache, error) {
	c := &Cache{disk: disk, budget: budget, floor: floor, memory: newMemory(), versions: map[object.Version]*copyOf{}}
	c.unwritten.files, c.unwritten.waiting = map[string][]byte{}, make(chan struct{}, 1)
	if err := c.load(); err != nil {
		return nil, fmt.Errorf("opening the demand copies: %w", err)
	}
	return c, nil
}

// Chunk returns one verified chunk, from memory, a floor copy or a demand copy. Do not
// modify it. hot asks to keep it in memory, because a client's read starts with it.
func (c *Cache) Chunk(rec object.Record, index int, hot bool) ([]byte, bool) {
	key := chunkKey{rec.Version, index}
	if data, recheck := c.memory.chunk(key); data != nil {
		if !recheck.IsZero() {
			c.recheckFloor(rec, key, recheck)
		}
		return data, true
	}
	if c.floor.Has(rec) {
		if data, err := c.floor.Chunk(rec, index); err == nil {
			if hot {
				c.memory.keep(key, &remembered{data: data, until: time.Now().Add(floorRecheck)})
			}
			return data, true
		}
	}
	if !c.Held(rec.PieceOf(index)).Has(index) {
		return nil, false
	}
	sums, _ := c.Sums(rec)
	data, err := c.readFile(chunkPath(key), rec.ChunkSpan(index).Length)
	if err != nil || !sums.Verify(index, data) {
		c.Drop(rec.PieceOf(index))
		return nil, false
	}
	if hot {
		c.memory.keep(key, &remembered{data: data})
	}
	return data, true
}

// Has reports whether the box holds a chunk. It touches only memory, so Chunk may still find it corrupt.
func (c *Cache) Has(rec object.Record, index int) bool {
	return c.Held(rec.PieceOf(index)).Has(index) || c.floor.Has(rec)
}

// OnFloor reports whether the box has a floor copy.
func (c *Cache) OnFloor(rec object.Record) bool { return c.floor.Has(rec) }

// Sums returns the version's Sums, checked against its record, if the box has them.
func (c *Cache) Sums(rec object.Record) (object.Sums, bool) {
	if sums, ok := rec.InlineSums(); ok {
		return sums, true
	}
	c.mu.RLock()
	held := c.versions[rec.Version]
	var sums object.Sums
	if held != nil {
		sums = held.sums
	}
	c.mu.RUnlock()
	if sums != nil {
		return sums, true
	}
	if sums, ok := c.memory.sums.Get(rec.Version); ok {
		return sums, true
	}
	if c.floor.Has(rec) {
		if sums, err := c.floor.Sums(rec); err == nil {
			return sums, true
		}
	}
	if held == nil {
		return nil, false
	}
	sums, err := c.readFile(sumsPath(rec.Version), int64(rec.Chunks()*object.HashBytes))
	if err != nil || !rec.Matches(sums) {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	held.sums = sums
	return sums, true
}

// NoteSums remembers, for a while, the checked Sums of a version whose chunks are passing through.
func (c *Cache) NoteSums(v object.Version, sums object.Sums) { c.memory.sums.Add(v, sums) }

// Held is the chunks of a piece that are in a demand copy.
func (c *Cache) Held(p object.Piece) object.ChunkSet {
	set, _ := c.Holding(p)
	return set
}

// Holding is Held, with the chunks' size.
func (c *Cache) Holding(p object.Piece) (set object.ChunkSet, bytes int64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	held := c.versions[p.Version]
	if at, ok := held.find(p.Index); ok {
		for i, length := range held.pieces[at].lengths {
			if length > 0 {
				set, bytes = set|object.Only(i), bytes+int64(length)
			}
		}
	}
	return set, bytes
}

// Pieces lists what is held of one version, or of all if v is zero, in no order.
func (c *Cache) Pieces(v object.Version) []object.Piece {
	c.mu.RLock()
	defer c.mu.RUnlock()
	versions := c.versions
	if v != 0 {
		if versions[v] == nil {
			return nil
		}
		versions = map[object.Version]*copyOf{v: versions[v]}
	}
	var pieces []object.Piece
	for version, held := range versions {
		for _, piece := range held.pieces {
			pieces = append(pieces, object.Piece{Version: version, Index: int(piece.index)})
		}
	}
	return pieces
}
