package store

import (
	"errors"
	"fmt"
	"io"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/durable"
)

// Chunk reads one chunk and verifies it. A mismatch marks the copy rotten, which wakes repair.
// A rotten copy still yields the chunks that are right, if its ChunkHashes are known.
func (f *Floor) Chunk(rec object.Record, index int) ([]byte, error) {
	chunk, err := f.CheckedChunk(rec, index, object.ChunkHashes.Verify)
	return chunk.Data, err
}

// A Check reports whether some bytes are a version's chunk, as ChunkHashes.Verify does.
type Check func(hashes object.ChunkHashes, index int, chunk []byte) bool

// CheckedChunk is Chunk for a caller that has a check of its own, and will erase the bytes.
func (f *Floor) CheckedChunk(rec object.Record, index int, check Check) (buffer.Bytes, error) {
	if index < 0 || index >= rec.Chunks() {
		return buffer.Bytes{}, object.Refuse(object.Unsatisfiable, "version %d has no chunk %d", rec.Version, index)
	}
	c := f.find(rec.Upload)
	if !c.exists() {
		return buffer.Bytes{}, ErrAbsent
	}
	hashes, err := f.hashes(rec, c)
	if err != nil {
		return buffer.Bytes{}, err
	}
	span := rec.ChunkSpan(index)
	chunk := buffer.Get(int(span.Length))
	if err := ReadFull(f.disk, c.path(), chunk.Data, span.Offset); err != nil {
		return buffer.Bytes{}, f.condemnIfAtFault(rec, c, err)
	}
	if !check(hashes, index, chunk.Data) {
		return buffer.Bytes{}, f.condemnIfAtFault(rec, c, ErrRotten)
	}
	return chunk, nil
}

// UnverifiedChunk reads a chunk of a copy that may be corrupt, and may have no ChunkHashes to tell.
func (f *Floor) UnverifiedChunk(rec object.Record, index int) ([]byte, error) {
	c := f.find(rec.Upload)
	if !c.exists() || index < 0 || index >= rec.Chunks() {
		return nil, ErrAbsent
	}
	span := rec.ChunkSpan(index)
	chunk := make([]byte, span.Length)
	return chunk, ReadFull(f.disk, c.path(), chunk, span.Offset)
}

// ChunkHashes returns the version's ChunkHashes, checked against its record. Do not modify them.
// If its sidecar lacks them, the first call reads the whole copy.
func (f *Floor) ChunkHashes(rec object.Record) (object.ChunkHashes, error) {
	c := f.find(rec.Upload)
	if !c.exists() {
		return nil, ErrAbsent
	}
	return f.hashes(rec, c)
}

// Verify reads the whole copy again, from the medium, and hashes it. A mismatch or an error condemns the copy,
// and success clears it.
func (f *Floor) Verify(rec object.Record) error {
	c := f.find(rec.Upload)
	if !c.exists() {
		return ErrAbsent
	}
	f.disk.uncache(c.path()) // or a file that is read often would be hashed from memory for as long as the machine ran
	hashes, err := f.verify(rec, c)
	if f.hasTwins(c.upload) && f.chooseAmongTwins(c, err == nil) {
		return f.Verify(rec)
	}
	if err == nil {
		f.keepHashes(rec, hashes)
	}
	return err
}

// Touched reports whether the copy's file was changed or removed behind the store's back, or was unreadable.
// It is far cheaper than Verify, and blind to a decaying disk.
func (f *Floor) Touched(rec object.Record) bool {
	c := f.find(rec.Upload)
	if !c.exists() {
		return false
	}
	stamp, err := f.disk.Stat(c.path())
	return err != nil || c.is(unreadable) || f.hasTwins(c.upload) || f.hashOf(stamp) != c.stamp
}

func (f *Floor) rememberHashes(upload object.UploadID, hashes object.ChunkHashes, root object.Hash) {
	if len(hashes) <= object.HashBytes {
		return
	}
	f.hashed.add(upload, checkedHashes{hashes: hashes, root: root})
	if !f.find(upload).exists() { // it was removed meanwhile
		f.hashed.remove(upload)
	}
}

func (f *Floor) hashes(rec object.Record, c file) (object.ChunkHashes, error) {
	if hashes, ok := rec.InlineChunkHashes(); ok {
		return hashes, nil
	}
	if hashes, ok := f.hashed.get(rec.Upload, rec.Root); ok {
		return hashes, nil
	}
	defer f.hashing.lock(rec.Upload)()
	if hashes, ok := f.hashed.get(rec.Upload, rec.Root); ok {
		return hashes, nil
	}
	if kept := f.sidecars.get(rec.Upload).Hashes; rec.Matches(kept) {
		f.rememberHashes(rec.Upload, kept, rec.Root)
		return kept, nil
	}
	if f.Corrupt(rec) { // as the reader before this one may have found
		return nil, ErrRotten
	}
	return f.verify(rec, c)
}

func (f *Floor) verify(rec object.Record, c file) (object.ChunkHashes, error) {
	stamp, hashes, err := f.hashAt(c.path(), rec)
	if err == nil && c.is(unreadable) {
		err = SyncFile(f.disk, c.path()) // which may be what failed
	}
	if errors.Is(err, ErrRotten) || errors.Is(err, io.EOF) {
		f.amend(c, func(c *file) { c.stamp = f.hashOf(stamp) }) // so that it is not Touched until it changes again
	}
	if err != nil {
		return nil, f.condemnIfAtFault(rec, c, err)
	}
	f.rememberHashes(rec.Upload, hashes, rec.Root)
	f.recharge(c, 0, f.budget.Footprint(rec.Size)) // see UnchargeIfMissing
	f.amend(c, func(c *file) {
		c.stamp = f.hashOf(stamp)
		c.mark(unreadable, false)
		c.mark(rotten, false)
	})
	return hashes, nil
}

// hashAt reads a whole file, and fails unless it is exactly the version's bytes.
func (f *Floor) hashAt(path string, rec object.Record) (Stamp, object.ChunkHashes, error) {
	stamp, err := f.disk.Stat(path)
	if err != nil {
		return stamp, nil, err
	}
	hashes, err := hashFile(pathReader{disk: f.disk, path: path}, rec.Size)
	if err == nil && (stamp.Bytes != rec.Size || !rec.Matches(hashes)) {
		err = ErrRotten
	}
	return stamp, hashes, err
}

// condemnIfAtFault condemns the copy if err is its fault. Running out of descriptors, say, is not, and nor is a stall.
func (f *Floor) condemnIfAtFault(rec object.Record, c file, err error) error {
	if !durable.FileAtFault(err) || errors.Is(err, ErrStalled) {
		return fmt.Errorf("read the floor copy of version %d: %w", rec.Version, err)
	}
	verdict := unreadable
	if errors.Is(err, ErrRotten) || errors.Is(err, io.EOF) {
		verdict = rotten
	}
	var isNews bool
	isCurrent := f.amend(c, func(c *file) {
		isNews = !c.condemned() || c.is(unreported)
		c.mark(unreported, false)
		c.mark(verdict, true)
	})
	if !isCurrent {
		return ErrAbsent
	}
	f.faults.note(fmt.Errorf("the floor copy of version %d: %w", rec.Version, err))
	if isNews {
		f.mu.Lock()
		hook := f.onRot
		f.mu.Unlock()
		hook(rec, err)
	}
	return ErrRotten
}

// hashFile hashes a file's first size bytes. It returns io.EOF if there are fewer.
func hashFile(in io.ReaderAt, size int64) (object.ChunkHashes, error) {
	shape := object.Record{Size: size}
	hashes := make(object.ChunkHashes, 0, shape.Chunks()*object.HashBytes)
	buffer := make([]byte, min(size, object.ChunkBytes))
	for index := range shape.Chunks() {
		span := shape.ChunkSpan(index)
		chunk := buffer[:span.Length]
		if n, err := in.ReadAt(chunk, span.Offset); n < len(chunk) {
			return nil, err
		}
		hashes = hashes.Add(chunk)
	}
	return hashes, nil
}
