package cache

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/cache/pack"
)

const (
	folder   = "demand"
	packName = "pack"
	packPath = folder + "/" + packName
	// A start spends longestImport on the files of data format 5, the newest versions first, and removes the rest.
	longestImport = 5 * time.Second
)

// load indexes what an earlier run left, and removes anything that it can't account for.
func (c *Cache) load() {
	_ = c.disk.MakeDir(folder)
	c.pack = pack.Open(c.disk, packPath, c.budget.Free())
	c.importFormerFiles()
	_ = c.pack.Sync() // the last run may have been killed before it had synced
	c.pack.Close()

	const mostChunks = object.MaxBytes / object.ChunkBytes
	for key, blocks := range c.pack.All() {
		if key.Version != 0 && key.Chunk >= 0 && key.Chunk < mostChunks {
			c.noteLocked(key, blocks)
		} else if key.Chunk != hashesChunk {
			c.pack.Delete(key)
		}
	}
	for key, blocks := range c.pack.All() {
		if c.versions[key.Version] == nil {
			c.pack.Delete(key)
		} else if key.Chunk == hashesChunk {
			c.noteLocked(key, blocks)
		}
	}
	c.reserved = max(c.pack.Length(), pack.Room(c.heldBlocks))
	c.budget.AddDemand(c.reserved)
	if c.freedLocked() > 0 {
		c.flushLaterLocked()
	}
}

// A formerFile is a demand copy of data format 5. VERSION.PIECE.CHUNKS has the chunks whose
// bits are set in its last number, and VERSION.sums has a version's ChunkHashes.
type formerFile struct {
	path    string
	bytes   int64
	version object.Version
	chunks  []int // none, if its name means nothing
}

func parseFormerFile(name string, bytes int64) formerFile {
	f := formerFile{path: folder + "/" + name, bytes: bytes}
	var piece int
	var set object.ChunkSet
	_, _ = fmt.Sscanf(name, "%d.%d.%d", &f.version, &piece, &set) // the name is checked by making it again
	switch {
	case bytes == 0 || bytes > object.PieceBytes:
	case name == fmt.Sprintf("%d.sums", f.version):
		f.chunks = []int{hashesChunk}
	case name == fmt.Sprintf("%d.%d.%d", f.version, piece, set) && piece >= 0 && piece < object.MaxBytes/object.PieceBytes:
		for ; set != 0; set &= set - 1 {
			f.chunks = append(f.chunks, piece*object.PieceChunks+bits.TrailingZeros8(uint8(set)))
		}
	}
	return f
}

// importFormerFiles moves them into the pack. Each is removed before its chunks are written, so the two never pass the budget together.
func (c *Cache) importFormerFiles() {
	sizes, _ := store.Sizes(c.disk, folder)
	delete(sizes, packName)
	var files []formerFile
	for name, bytes := range sizes {
		files = append(files, parseFormerFile(name, bytes))
	}
	slices.SortFunc(files, func(a, b formerFile) int {
		return cmp.Or(cmp.Compare(b.version, a.version), cmp.Compare(a.path, b.path))
	})

	blocks := pack.Blocks(int(c.pack.Length()))
	var fitting []formerFile
	for _, f := range files {
		more := pack.Blocks(int(f.bytes))
		if len(f.chunks) > 0 && pack.Room(blocks+more) <= c.budget.Free() {
			blocks += more
			fitting = append(fitting, f)
		} else {
			_ = c.disk.Remove(f.path)
		}
	}

	began := time.Now()
	blocks = pack.Blocks(int(c.pack.Length()))
	memory := make([]byte, min(len(fitting), 1)*object.PieceBytes)
	for _, f := range fitting {
		data := memory[:f.bytes]
		isRead := time.Since(began) < longestImport && store.ReadFull(c.disk, f.path, data, 0) == nil
		if c.disk.Remove(f.path) != nil || !isRead {
			continue
		}
		blocks += pack.Blocks(len(data))
		for i, chunk := range f.chunks {
			value := data[min(i*object.ChunkBytes, len(data)):]
			if chunk != hashesChunk {
				value = value[:min(len(value), object.ChunkBytes)]
			}
			_ = c.pack.Put(keyOf(f.version, chunk), value, pack.Room(blocks)) // or it is not held
		}
	}
}
