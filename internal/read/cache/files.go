package cache

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// The folder holds VERSION.CHUNK for each chunk, and VERSION.sums for a version of several.
const (
	folder     = "demand"
	sumsSuffix = "sums"
)

// ErrFull means that the budget has no room. Drop something and try again.
var ErrFull = errors.New("no room for a demand copy")

func chunkPath(k chunkKey) string      { return pathOf(k.version, strconv.Itoa(k.index)) }
func sumsPath(v object.Version) string { return pathOf(v, sumsSuffix) }

func pathOf(v object.Version, suffix string) string {
	return folder + "/" + strconv.FormatUint(uint64(v), 10) + "." + suffix
}

// Put adds a chunk, which the caller has verified against sums, to the version's demand copy.
func (c *Cache) Put(rec object.Record, index int, data []byte, sums object.Sums) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	piece := rec.PieceOf(index)
	if c.Held(piece).Has(index) {
		return nil
	}
	// Only holders of c.writing change c.versions or sumsBytes, so these reads need no other lock.
	var sumsBytes int64
	if held := c.versions[rec.Version]; rec.Chunks() > 1 && (held == nil || held.sumsBytes == 0) {
		sumsBytes = int64(len(sums))
	}
	need := int64(len(data)) + sumsBytes
	if !c.budget.ReserveDemand(need) {
		return ErrFull
	}
	path := chunkPath(chunkKey{rec.Version, index})
	err := c.writeFile(path, data)
	if err == nil && sumsBytes > 0 {
		if err = c.writeFile(sumsPath(rec.Version), sums); err != nil {
			c.removeFile(path)
		}
	}
	if err != nil {
		c.budget.ReleaseDemand(need)
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	held := c.note(rec.Version, index, len(data))
	held.sumsBytes += sumsBytes
	if rec.Chunks() > 1 {
		held.sums = sums
	}
	return nil
}

// Drop deletes what is held of a piece. Its bytes are back in the budget when it returns.
func (c *Cache) Drop(p object.Piece) {
	c.writing.Lock()
	defer c.writing.Unlock()
	held := c.versions[p.Version]
	at, ok := held.find(p.Index)
	if !ok {
		return
	}
	lengths := held.pieces[at].lengths
	c.mu.Lock()
	held.pieces = slices.Delete(held.pieces, at, at+1)
	if len(held.pieces) == 0 {
		delete(c.versions, p.Version)
	}
	c.mu.Unlock()

	for i, length := range lengths {
		if length > 0 {
			key := chunkKey{p.Version, p.Index*object.PieceChunks + i}
			c.memory.forget(key)
			c.remove(chunkPath(key), int64(length))
		}
	}
	if len(held.pieces) == 0 && held.sumsBytes > 0 {
		c.remove(sumsPath(p.Version), held.sumsBytes)
	}
}

func (c *Cache) remove(path string, bytes int64) {
	c.removeFile(path)
	c.budget.ReleaseDemand(bytes)
}

// note enters a chunk in the index.
func (c *Cache) note(v object.Version, index, length int) *copyOf {
	held := c.versions[v]
	if held == nil {
		held = new(copyOf)
		c.versions[v] = held
	}
	piece := index / object.PieceChunks
	at, ok := held.find(piece)
	if !ok {
		held.pieces = slices.Insert(held.pieces, at, heldPiece{index: int32(piece)})
	}
	held.pieces[at].lengths[index%object.PieceChunks] = int32(length)
	return held
}

// load indexes the files that an earlier run left, and removes any that it can't account for.
func (c *Cache) load() error {
	if err := c.disk.MakeDir(folder); err != nil {
		return err
	}
	names, err := c.disk.List(folder)
	if err != nil {
		return err
	}
	// Chunks go first, so that Sums with no chunk left can be told apart.
	for _, sums := range []bool{false, true} {
		for _, name := range names {
			if strings.HasSuffix(name, sumsSuffix) == sums && !c.adopt(name) {
				_ = c.disk.Remove(folder + "/" + name)
			}
		}
	}
	return nil
}

func (c *Cache) adopt(name string) bool {
	path := folder + "/" + name
	number, suffix, _ := strings.Cut(name, ".")
	n, _ := strconv.ParseUint(number, 10, 64)
	version := object.Version(n)
	stamp, err := c.disk.Stat(path)
	if err != nil || version == 0 || stamp.Bytes == 0 {
		return false
	}
	if path == sumsPath(version) {
		held := c.versions[version]
		if held == nil || !c.budget.ReserveDemand(stamp.Bytes) {
			return false
		}
		held.sumsBytes = stamp.Bytes
		return true
	}
	index, _ := strconv.ParseUint(suffix, 10, 16)
	if path != chunkPath(chunkKey{version, int(index)}) || stamp.Bytes > object.ChunkBytes || !c.budget.ReserveDemand(stamp.Bytes) {
		return false
	}
	c.note(version, int(index), int(stamp.Bytes))
	return true
}
