// Package cache keeps a box's demand copies, and reads whatever bytes the box has at hand.
//
// Chunks that arrive together for one piece share a file, so a copy can be partial and the budget is exact.
// Files are synced late, so every chunk is verified when it is read, and a bad one is simply not held.
// Adding and dropping copies touch only memory, and the disk follows behind. The cache decides nothing: placement does.
package cache

import (
	"errors"
	"math/bits"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// hashesChunk, in place of a chunk's number, stands for the version's ChunkHashes.
const hashesChunk = -1

var errBehind = errors.New("the disk has yet to catch up")

// A Cache is the bytes that a box can serve without asking another.
type Cache struct {
	disk      store.Disk
	budget    *store.Budget
	floor     *store.Floor
	memory    *memory
	checksums *checksums

	writing sync.Mutex    // held while files change
	dirty   chan struct{} // signals that the disk is behind
	urgent  chan struct{} // and that it is far behind
	// unsynced has the paths of files that have been written.
	unsynced   chan string
	saveWanted chan struct{} // signals that there is a nextSaving

	mu       sync.RWMutex
	versions map[object.Version]*copyOf
	// unwritten is held, but not yet in a file. doomed are the files of what has been dropped.
	unwritten      map[chunkKey]buffer.Bytes
	unwrittenBytes int
	doomed         []string
	// freed is the budget that dropped copies had. New copies may take it at once, since files are
	// removed before others are written. What is left goes back to the budget once they have been.
	freed int64
	// nextSaving is nil unless a reader waits for one that has yet to begin. wasSaveSlow says that the last took over saveWait.
	nextSaving  *saving
	wasSaveSlow bool
}

// copyOf is what is held of one version.
type copyOf struct {
	pieces []cachedPiece // in order. Most versions have one, for which a map would take ten times the room
	// hashesRoom is the budget that its ChunkHashes take, if they have a file of their own.
	hashesRoom int32
	// root is that of the record that it was last put for. It is zero if all of it was found on the disk, and so is verified when it is read.
	root object.Hash
	// hasUnsaved is set from a Put until the next Save, and saving from then until that has been done.
	hasUnsaved bool
	saving     *saving
}

type cachedPiece struct {
	index, room int32
	held        object.ChunkSet
	// files has, for each chunk, those that are in its file. It is empty until the file is about to be written.
	files [object.PieceChunks]object.ChunkSet
}

// find is where a piece is, or would go. c may be nil.
func (c *copyOf) find(index int) (at int, ok bool) {
	if c == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(c.pieces, index, func(p cachedPiece, index int) int { return int(p.index) - index })
}

// Open finds the demand copies on a disk, and charges them to the budget. On a disk that fails, it finds none and keeps none.
func Open(disk store.Disk, budget *store.Budget, floor *store.Floor) *Cache {
	c := &Cache{
		disk: disk, budget: budget, floor: floor, memory: newMemory(), checksums: newChecksums(),
		dirty: make(chan struct{}, 1), urgent: make(chan struct{}, 1), unsynced: make(chan string, maxUnsyncedFiles),
		versions: map[object.Version]*copyOf{}, unwritten: map[chunkKey]buffer.Bytes{}, saveWanted: make(chan struct{}, 1),
	}
	c.load()
	return c
}

// Chunk returns one verified chunk, from memory, a floor copy or a demand copy, with a reference for the caller. Do not modify it.
// Unless it is for a reader, what comes from the disk is always hashed, and is not kept in memory.
func (c *Cache) Chunk(rec object.Record, index int, forReader bool) (buffer.Bytes, bool) {
	if chunk := c.memory.chunk(&rec, index); chunk.Data != nil {
		return chunk, true
	}
	isHot := false
	check := func(hashes object.ChunkHashes, index int, chunk []byte) (isRight bool) {
		if !forReader {
			return hashes.Verify(index, chunk)
		}
		isRight, isHot = c.checksums.verify(hashes, index, chunk, c.memory.ticks.Load())
		return isRight
	}
	found := remembered{root: rec.Root}
	if c.floor.Has(rec) {
		found.chunk, _ = c.floor.CheckedChunk(rec, index, check) // the store itself reports rot
		found.ofFloor = found.chunk.Data != nil
	}
	if !found.ofFloor {
		found.chunk = c.demandChunk(rec, index, check)
	}
	if isHot {
		c.memory.keep(chunkKey{rec.Version, index}, found)
	}
	return found.chunk, found.chunk.Data != nil
}

// demandChunk reads a chunk of a demand copy, if there is one, and drops the piece if it is bad.
func (c *Cache) demandChunk(rec object.Record, index int, check store.Check) buffer.Bytes {
	c.mu.RLock()
	piece := c.pieceLocked(rec.PieceOf(index))
	chunk := c.unwritten[chunkKey{rec.Version, index}].Hold()
	c.mu.RUnlock()
	if !piece.held.Has(index) {
		return buffer.Bytes{}
	}
	var err error
	if chunk.Data == nil {
		file := piece.files[index%object.PieceChunks]
		before := bits.OnesCount8(uint8(file & (object.Only(index) - 1)))
		chunk = buffer.Get(int(rec.ChunkSpan(index).Length))
		err = store.ReadFull(c.disk, piecePath(rec.PieceOf(index), file), chunk.Data, int64(before)*object.ChunkBytes)
	}
	hashes, _ := c.ChunkHashes(rec)
	if err != nil || !check(hashes, index, chunk.Data) {
		c.Drop(rec.PieceOf(index))
		return buffer.Bytes{}
	}
	return chunk
}

// InMemory is a chunk that has just been put, with a reference, or for chunk -1 ChunkHashes that were lately used, which need none.
// It never touches the disk, and may return no bytes.
func (c *Cache) InMemory(rec object.Record, index int) buffer.Bytes {
	key := chunkKey{rec.Version, index}
	if index == hashesChunk {
		if hashes, ok := rec.InlineChunkHashes(); ok {
			return buffer.Bytes{Data: hashes}
		}
		if hashes := c.memory.chunk(&rec, index); hashes.Data != nil {
			return hashes
		}
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.isOtherLocked(rec) {
		return buffer.Bytes{}
	}
	return c.unwritten[key].Hold()
}

// isOtherLocked reports whether what is held under a record's number is known to be of another history.
func (c *Cache) isOtherLocked(rec object.Record) bool {
	held := c.versions[rec.Version]
	return held != nil && held.root != object.Hash{} && held.root != rec.Root
}

// Has reports whether the box holds a chunk. It touches only memory, so Chunk may still find it corrupt.
func (c *Cache) Has(rec object.Record, index int) bool {
	return c.Held(rec.PieceOf(index)).Has(index) || c.floor.Has(rec)
}

// OnFloor reports whether the box has a floor copy.
func (c *Cache) OnFloor(rec object.Record) bool { return c.floor.Has(rec) }

// ChunkHashes returns the version's ChunkHashes, checked against its record, if the box has them.
func (c *Cache) ChunkHashes(rec object.Record) (object.ChunkHashes, bool) {
	if hashes := c.InMemory(rec, hashesChunk).Data; hashes != nil || rec.Size == 0 {
		return hashes, true
	}
	if c.floor.Has(rec) {
		if hashes, err := c.floor.ChunkHashes(rec); err == nil {
			return hashes, true
		}
	}
	c.mu.RLock()
	held := c.versions[rec.Version] != nil
	c.mu.RUnlock()
	if !held {
		return nil, false
	}
	hashes := make(object.ChunkHashes, rec.Chunks()*object.HashBytes)
	if store.ReadFull(c.disk, hashesPath(rec.Version), hashes, 0) != nil || !rec.Matches(hashes) {
		// Nothing of the version can be verified, so none of it is held. Fetching it again brings new ChunkHashes.
		for _, piece := range c.Pieces(rec.Version) {
			c.Drop(piece)
		}
		return nil, false
	}
	c.NoteChunkHashes(rec, hashes)
	return hashes, true
}

// NoteChunkHashes remembers, for a while, the checked ChunkHashes of a version whose chunks are passing through.
func (c *Cache) NoteChunkHashes(rec object.Record, hashes object.ChunkHashes) {
	c.memory.keep(chunkKey{rec.Version, hashesChunk}, remembered{chunk: buffer.Bytes{Data: hashes}, root: rec.Root})
}

func (c *Cache) pieceLocked(p object.Piece) cachedPiece {
	held := c.versions[p.Version]
	if at, ok := held.find(p.Index); ok {
		return held.pieces[at]
	}
	return cachedPiece{}
}

// Held is the chunks of a piece that are in a demand copy.
func (c *Cache) Held(p object.Piece) object.ChunkSet {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.pieceLocked(p).held
}

// Pieces lists what is held of one version, in order, or of all if v is zero.
func (c *Cache) Pieces(v object.Version) (pieces []object.Piece) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	versions := c.versions
	if v != 0 {
		if versions[v] == nil {
			return nil
		}
		versions = map[object.Version]*copyOf{v: versions[v]}
	}
	for version, held := range versions {
		for _, piece := range held.pieces {
			pieces = append(pieces, object.Piece{Version: version, Index: int(piece.index)})
		}
	}
	return pieces
}

// Put adds a chunk, which the caller has verified against hashes, to the version's demand copy. It takes its own reference.
func (c *Cache) Put(rec object.Record, index int, data buffer.Bytes, hashes object.ChunkHashes) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.isOtherLocked(rec) {
		c.dropLocked(object.Piece{Version: rec.Version, Index: int(c.versions[rec.Version].pieces[0].index)})
	}
	if c.pieceLocked(rec.PieceOf(index)).held.Has(index) {
		return nil
	}
	// An overdrawn budget is waiting for dropped files to go, and their room is spoken for.
	if c.unwrittenBytes > maxUnwrittenBytes || c.budget.Overdrawn() {
		return errBehind
	}
	room := c.budget.Footprint(int64(len(data.Data)))
	hashesRoom := int64(0)
	if held := c.versions[rec.Version]; rec.Chunks() > 1 && (held == nil || held.hashesRoom == 0) {
		hashesRoom = c.budget.Footprint(int64(len(hashes)))
	}
	reused := min(c.freed, room+hashesRoom)
	if !c.budget.ReserveDemand(room + hashesRoom - reused) {
		return store.ErrBudgetFull
	}
	c.freed -= reused
	held, _ := c.noteLocked(rec.PieceOf(index), object.Only(index), room)
	held.root = rec.Root
	held.hasUnsaved = true
	c.writeLaterLocked(chunkKey{rec.Version, index}, data)
	if hashesRoom > 0 {
		held.hashesRoom = int32(hashesRoom)
		c.writeLaterLocked(chunkKey{rec.Version, hashesChunk}, buffer.Bytes{Data: hashes})
	}
	return nil
}

// noteLocked enters chunks in the index.
func (c *Cache) noteLocked(p object.Piece, chunks object.ChunkSet, room int64) (*copyOf, *cachedPiece) {
	held := c.versions[p.Version]
	if held == nil {
		held = new(copyOf)
		c.versions[p.Version] = held
	}
	at, ok := held.find(p.Index)
	if !ok {
		held.pieces = slices.Insert(held.pieces, at, cachedPiece{index: int32(p.Index)})
	}
	piece := &held.pieces[at]
	piece.held = piece.held | chunks
	piece.room += int32(room)
	return held, piece
}

// Drop gives up what is held of a piece, and returns the room that this frees. The budget has it back after the next Flush.
func (c *Cache) Drop(p object.Piece) (room int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.dropLocked(p)
}

func (c *Cache) dropLocked(p object.Piece) (room int64) {
	held := c.versions[p.Version]
	at, ok := held.find(p.Index)
	if !ok {
		return 0
	}
	piece := held.pieces[at]
	for i, file := range piece.files {
		c.forgetLocked(chunkKey{p.Version, p.Index*object.PieceChunks + i})
		if file != 0 && bits.TrailingZeros8(uint8(file)) == i {
			c.doomed = append(c.doomed, piecePath(p, file))
		}
	}
	room = int64(piece.room)
	held.pieces = slices.Delete(held.pieces, at, at+1)
	if len(held.pieces) == 0 {
		delete(c.versions, p.Version)
		if held.hashesRoom > 0 {
			c.forgetLocked(chunkKey{p.Version, hashesChunk})
			c.doomed = append(c.doomed, hashesPath(p.Version))
			room += int64(held.hashesRoom)
		}
	}
	c.freed += room
	signal(c.dirty)
	return room
}

// Freed is the room that Drop has freed and the next Flush will give back.
func (c *Cache) Freed() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.freed
}

func (c *Cache) forgetLocked(key chunkKey) {
	c.memory.forget(key)
	c.removeUnwrittenLocked(key)
}

func (c *Cache) removeUnwrittenLocked(key chunkKey) {
	data := c.unwritten[key]
	delete(c.unwritten, key)
	c.unwrittenBytes -= len(data.Data)
	data.Release()
}
