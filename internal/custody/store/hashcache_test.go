package store

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestTheHashesThatAreKeptInMemoryAreBoundedAndIncludeThoseInUse(t *testing.T) {
	var c hashCache
	hashes := make(object.ChunkHashes, 128<<10)
	inUse := object.UploadID{1: 1}
	c.add(inUse, checkedHashes{hashes: hashes})
	const added = 256
	for i := range added {
		c.add(object.UploadID{byte(i)}, checkedHashes{hashes: hashes})
		if _, isKept := c.get(inUse, object.Hash{}); !isKept {
			t.Fatalf("those in use were dropped after %d others", i)
		}
	}
	kept := 0
	for i := range c.generations {
		for range c.generations[i].Range {
			kept += len(hashes)
		}
	}
	if kept > 2*hashGenerationBytes {
		t.Errorf("%d bytes are kept", kept)
	}
}
