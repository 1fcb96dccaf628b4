package store

import (
	"sync"
	"sync/atomic"

	"harborline.example/tidewater/internal/object"
)

const (
	// hashGenerationBytes are the chunk hashes of about 16 GB of copies. Two generations are kept.
	hashGenerationBytes = 8 << 20
	// hashEntryBytes is about what an entry takes besides.
	hashEntryBytes = 200
)

// A hashCache has the chunk hashes of the copies that were lately read or written. The rest are in their sidecars.
// A look takes no lock. The zero value is empty.
type hashCache struct {
	generations [2]sync.Map // of checkedHashes, by upload
	young       atomic.Int32

	mu         sync.Mutex
	youngBytes int
}

type checkedHashes struct {
	hashes object.ChunkHashes
	root   object.Hash
}

func (c *hashCache) add(upload object.UploadID, known checkedHashes) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.youngBytes >= hashGenerationBytes {
		old := 1 - c.young.Load()
		c.generations[old].Clear()
		c.young.Store(old)
		c.youngBytes = 0
	}
	c.youngBytes += len(known.hashes) + hashEntryBytes
	c.generations[c.young.Load()].Store(upload, known)
}

func (c *hashCache) get(upload object.UploadID, root object.Hash) (object.ChunkHashes, bool) {
	young := c.young.Load()
	value, isYoung := c.generations[young].Load(upload)
	if !isYoung {
		value, _ = c.generations[1-young].Load(upload)
	}
	known, ok := value.(checkedHashes)
	if ok && !isYoung {
		c.add(upload, known)
	}
	return known.hashes, ok && known.root == root
}

func (c *hashCache) remove(upload object.UploadID) {
	c.generations[0].Delete(upload)
	c.generations[1].Delete(upload)
}
