package keep

import (
	"errors"
	"fmt"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
)

var (
	errAbsent  = errors.New("there is no kept copy here")
	errCorrupt = errors.New("the kept copy is corrupt")
)

// Chunk reads one chunk of a kept copy, and verifies it.
func (s *Shelf) Chunk(rec object.Record, index int) ([]byte, error) {
	hashes, err := s.ChunkHashes(rec)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= rec.Chunks() {
		return nil, object.Refuse(object.Unsatisfiable, "version %d has no chunk %d", rec.Version, index)
	}
	var chunk []byte
	err = s.check(rec, func(path string) (err error) {
		chunk, err = s.readChunk(path, rec, index)
		if err == nil && !hashes.Verify(index, chunk) {
			return errCorrupt
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return chunk, nil
}

func (s *Shelf) readChunk(path string, rec object.Record, index int) ([]byte, error) {
	span := rec.ChunkSpan(index)
	chunk := make([]byte, span.Length)
	return chunk, store.ReadFull(s.disk, path, chunk, span.Offset)
}

// ChunkHashes returns the version's, checked against its record. Do not modify them. The first call
// reads the whole copy.
func (s *Shelf) ChunkHashes(rec object.Record) (object.ChunkHashes, error) {
	if !s.Has(rec) {
		return nil, errAbsent
	}
	hashes, known := rec.InlineChunkHashes()
	if !known {
		hashes, known = s.hashes.Get(rec.Upload)
	}
	if known {
		return hashes, nil
	}
	shared, err, _ := s.hashing.Do(string(rec.Upload[:]), func() (any, error) {
		s.hashers <- struct{}{}
		defer func() { <-s.hashers }()
		return s.hash(rec)
	})
	if err != nil {
		return nil, err
	}
	hashes = shared.(object.ChunkHashes)
	s.hashes.Add(rec.Upload, hashes)
	return hashes, nil
}

// verify reads the whole copy again, from the medium. One that was bad counts again if it is right.
func (s *Shelf) verify(rec object.Record) error {
	store.Uncache(s.disk, s.pathOf(rec.Upload))
	_, err := s.hash(rec)
	c, _ := s.look(rec.Upload)
	if err == nil && c.bad && store.SyncFile(s.disk, c.path(rec.Upload)) == nil { // which may be what failed
		s.edit(rec.Upload, func(c *keptCopy) { c.bad = false })
	}
	return err
}

func (s *Shelf) hash(rec object.Record) (hashes object.ChunkHashes, err error) {
	err = s.check(rec, func(path string) (err error) {
		hashes, err = hashFile(s.disk, path, rec.Size)
		if err == nil && !rec.Matches(hashes) {
			return errCorrupt
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return hashes, nil
}

func hashFile(disk store.Disk, path string, size int64) (hashes object.ChunkHashes, err error) {
	space := make([]byte, min(size, object.ChunkBytes))
	for offset := int64(0); offset < size; offset += object.ChunkBytes {
		chunk := space[:min(size-offset, object.ChunkBytes)]
		err = store.ReadFull(disk, path, chunk, offset)
		if err != nil {
			return nil, err
		}
		hashes = hashes.Add(chunk)
	}
	return hashes, nil
}

// check runs a read of a copy's file. If that fails by the file's own fault, the copy stops
// counting, and stays until it has been replaced. A file that the shelf has moved is not at fault.
func (s *Shelf) check(rec object.Record, read func(path string) error) error {
	before, found := s.look(rec.Upload)
	if !found {
		return errAbsent
	}
	err := read(before.path(rec.Upload))
	if err == nil {
		return nil
	}
	s.edit(rec.Upload, func(c *keptCopy) {
		hasMoved := c.moving > 0 || c.generation != before.generation
		if !hasMoved && !c.bad && durable.FileAtFault(err) && !errors.Is(err, store.ErrStalled) {
			c.bad = true
			s.losses.add(rec.Version)
			offer(s.rotted, rec.Version)
		}
	})
	return fmt.Errorf("read the kept copy of version %d: %w", rec.Version, err)
}
