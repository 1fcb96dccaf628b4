package fetch

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/sys/buffer"
)

// kept is local for a kept copy. One is read only when the floor has failed, or for a box that was sent here, so that no read comes to depend on it.
func (f *Fetcher) kept(rec object.Record, chunk int) (buffer.Bytes, bool) {
	if chunk == machine.ChunkHashes {
		hashes, err := f.Kept.ChunkHashes(rec)
		return buffer.Bytes{Data: hashes}, err == nil
	}
	data, err := f.Kept.Chunk(rec, chunk)
	return buffer.Bytes{Data: data}, err == nil
}
