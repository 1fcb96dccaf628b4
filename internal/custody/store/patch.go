package store

import "harborline.example/tidewater/internal/object"

// Patch mends a damaged copy where it lies, and so needs no room. It overwrites only the chunks that are wrong or unreadable,
// and only with bytes that match the version's hashes, so a failure at any point leaves the file no worse. find gives nil for a chunk that is not to be had.
func (f *Floor) Patch(rec object.Record, hashes object.ChunkHashes, find func(index int) []byte) error {
	c := f.find(rec.Upload)
	if !c.exists() || !rec.Matches(hashes) {
		return ErrAbsent
	}
	out, err := f.disk.Edit(c.path())
	if err != nil {
		return err
	}
	defer out.Close() // whatever matters was synced
	for index := range rec.Chunks() {
		own, err := f.UnverifiedChunk(rec, index)
		if err == nil && hashes.Verify(index, own) {
			continue
		}
		chunk := find(index)
		if !hashes.Verify(index, chunk) {
			return ErrRotten
		}
		_, err = out.WriteAt(chunk, rec.ChunkSpan(index).Offset)
		if err != nil {
			return f.writeFailed(err)
		}
	}
	err = out.Sync()
	if err != nil {
		return f.writeFailed(err)
	}
	return f.Verify(rec)
}
