package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

const (
	// The folder holds VERSION.PIECE.CHUNKS, where the last has a bit for each chunk in the file, and VERSION.sums for a version of several chunks.
	folder       = "demand"
	hashesSuffix = ".sums"
	// writeDelay gathers files to be made together. Each visit to the disk wakes a second thread, at more cost than the file.
	writeDelay = time.Second
	// Gathering stops at gatheredBytes. If the disk falls maxUnwrittenBytes behind, nothing more is kept.
	gatheredBytes     = 1 << 20
	maxUnwrittenBytes = 16 << 20
	// maxUnsyncedFiles may wait for a sync. The kernel would write any more back by itself before their turn came.
	maxUnsyncedFiles = 2048
)

func piecePath(p object.Piece, chunks object.ChunkSet) string {
	path := strconv.AppendUint(append(make([]byte, 0, 40), folder+"/"...), uint64(p.Version), 10)
	path = strconv.AppendInt(append(path, '.'), int64(p.Index), 10)
	return string(strconv.AppendUint(append(path, '.'), uint64(chunks), 10))
}

func hashesPath(v object.Version) string {
	return folder + "/" + strconv.FormatUint(uint64(v), 10) + hashesSuffix
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (c *Cache) writeLaterLocked(key chunkKey, data buffer.Bytes) {
	c.unwritten[key] = data.Hold()
	c.unwrittenBytes += len(data.Data)
	signal(c.dirty)
	if c.unwrittenBytes > gatheredBytes {
		signal(c.urgent)
	}
}

// Run keeps the disk and memory up to date until ctx ends, and then writes what is left.
func (c *Cache) Run(ctx context.Context) {
	var tending sync.WaitGroup
	defer tending.Wait()
	defer c.Flush()
	tending.Go(func() { c.saveWhenWanted(ctx) })
	tending.Go(func() { c.tend(ctx) })
	tending.Go(func() { c.syncWritten(ctx) })
	for {
		select {
		case <-c.dirty:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(writeDelay):
		case <-c.urgent:
		case <-ctx.Done():
			return
		}
		c.Flush()
	}
}

// A file is chunks of one piece, or a version's ChunkHashes.
type file struct {
	path   string
	keys   []chunkKey
	chunks []buffer.Bytes // with references of their own, since they may be dropped while they are being written
}

// Flush removes the files of what has been dropped, and then writes what has been put.
func (c *Cache) Flush() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	doomed := c.doomed
	freed := c.freed
	files := c.assignLocked()
	c.doomed = nil
	c.mu.Unlock()

	doomed = slices.DeleteFunc(doomed, func(path string) bool { return !errors.Is(c.disk.Remove(path), syscall.EROFS) })
	for _, f := range files {
		// A file that isn't written is found missing by its first read, which drops the piece.
		if len(doomed) == 0 && c.write(f) != nil && errors.Is(c.disk.Remove(f.path), syscall.EROFS) {
			doomed = append(doomed, f.path)
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.doomed = append(c.doomed, doomed...)
	if len(doomed) > 0 {
		signal(c.dirty) // the disk is read-only for now
	}
	// Puts since have used some of the room, and Drops since have added room whose files are still there.
	freed = min(freed, c.freed)
	c.freed -= freed
	c.budget.ReleaseDemand(freed)
	for _, f := range files {
		for i, key := range f.keys {
			// If it has been dropped and put again meanwhile, it is for the next Flush.
			data := c.unwritten[key].Data
			written := len(data) > 0 && &data[0] == &f.chunks[i].Data[0] && !slices.Contains(c.doomed, f.path)
			if written || len(doomed) > 0 {
				c.removeUnwrittenLocked(key)
			}
			f.chunks[i].Release()
		}
	}
}

// assignLocked puts what is unwritten into files.
func (c *Cache) assignLocked() (files []file) {
	keys := slices.SortedFunc(maps.Keys(c.unwritten), func(a, b chunkKey) int { return cmp.Or(cmp.Compare(a.version, b.version), a.index-b.index) })
	for len(keys) > 0 {
		f := file{path: hashesPath(keys[0].version)}
		n := 1
		if keys[0].index != hashesChunk {
			p := object.Piece{Version: keys[0].version, Index: keys[0].index / object.PieceChunks}
			set := object.ChunkSet(0)
			for n = 0; n < len(keys) && keys[n].version == p.Version && keys[n].index/object.PieceChunks == p.Index; n++ {
				set |= object.Only(keys[n].index)
			}
			_, piece := c.noteLocked(p, 0, 0)
			piece.file(set)
			f.path = piecePath(p, set)
		}
		for f.keys = keys[:n]; len(f.chunks) < n; keys = keys[1:] {
			f.chunks = append(f.chunks, c.unwritten[keys[0]].Hold())
		}
		files = append(files, f)
	}
	return files
}

func (p *cachedPiece) file(chunks object.ChunkSet) {
	for i := range p.files {
		if chunks.Has(i) {
			p.files[i] = chunks
		}
	}
}

func (c *Cache) write(f file) error {
	out, err := c.disk.Create(f.path)
	if err != nil {
		return err
	}
	for i := 0; i < len(f.chunks) && err == nil; i++ {
		_, err = out.WriteAt(f.chunks[i].Data, int64(i)*object.ChunkBytes)
	}
	select {
	case c.unsynced <- f.path:
	default:
	}
	return errors.Join(err, out.Close())
}

// syncWritten makes copies outlast a power cut, after which a box that is cut off still has them to serve. Nothing waits for it.
func (c *Cache) syncWritten(ctx context.Context) {
	for {
		select {
		case path := <-c.unsynced:
			c.syncFile(path)
			if len(c.unsynced) == 0 {
				_ = c.disk.SyncDir(folder)
			}
		case <-ctx.Done():
			return
		}
	}
}

// load indexes the files that an earlier run left, and removes any that it can't account for.
func (c *Cache) load() {
	_ = c.disk.MakeDir(folder)
	sizes, _ := store.Sizes(c.disk, folder)
	names := slices.Sorted(maps.Keys(sizes))
	// Chunks go first, so that ChunkHashes with no chunk left can be told apart.
	for _, hashes := range []bool{false, true} {
		for _, name := range names {
			if path := folder + "/" + name; strings.HasSuffix(name, hashesSuffix) == hashes && !c.adopt(path, sizes[name]) {
				_ = c.disk.Remove(path)
			}
		}
	}
}

func (c *Cache) adopt(path string, bytes int64) bool {
	var p object.Piece
	var chunks object.ChunkSet
	_, _ = fmt.Sscanf(path, folder+"/%d.%d.%d", &p.Version, &p.Index, &chunks) // the name is checked by making it again
	room := c.budget.Footprint(bytes)
	if p.Version == 0 || bytes == 0 || bytes > object.PieceBytes {
		return false
	}
	if held := c.versions[p.Version]; path == hashesPath(p.Version) && held != nil && c.budget.ReserveDemand(room) {
		held.hashesRoom = int32(room)
		return true
	}
	sane := p.Index >= 0 && p.Index < object.MaxBytes/object.PieceBytes && chunks != 0 && bits.Len8(uint8(chunks)) <= object.PieceChunks
	if !sane || path != piecePath(p, chunks) || c.pieceLocked(p).held&chunks != 0 || !c.budget.ReserveDemand(room) {
		return false
	}
	_, piece := c.noteLocked(p, chunks, room)
	piece.file(chunks)
	return true
}
