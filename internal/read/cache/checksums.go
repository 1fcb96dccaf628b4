package cache

import (
	"hash/crc32"
	"sync"

	"harborline.example/tidewater/internal/object"
)

const (
	// A generation has a checksum for each memoryBytesPerChecksum that chunks may take. Both together then
	// take about a fortieth of that memory, and cover at least eight times as much disk.
	memoryBytesPerChecksum = 8 << 10
	// maxChecksums in a generation cover 16 GB.
	maxChecksums = 1 << 18
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksums has the CRC-32C of chunks that have passed their hash since the box started. When a reader next wants one from
// the box's own disk, that finds rot at a quarter of the cost. They are keyed by the hash, so none can go out of date.
type checksums struct {
	mu sync.Mutex
	// Once recent has limit entries, it takes the place of older.
	recent, older map[object.Hash]checksum
	limit         int
}

type checksum struct {
	crc uint32
	// readAt is the tick at which a reader last had the chunk from the disk.
	readAt uint32
}

func newChecksums() *checksums {
	s := &checksums{recent: map[object.Hash]checksum{}}
	s.limitFor(leastMemoryBytes)
	return s
}

func (s *checksums) limitFor(memoryBytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limit = int(min(memoryBytes/memoryBytesPerChecksum, maxChecksums))
}

// verify reports whether a reader's chunk is right, and whether another reader has lately had it. now is a tick.
func (s *checksums) verify(hashes object.ChunkHashes, index int, chunk []byte, now uint32) (isRight, isHot bool) {
	hash, ok := hashes.At(index)
	if !ok {
		return false, false
	}
	crc := crc32.Checksum(chunk, castagnoli)
	known, isKnown := s.find(hash)
	// Only the hash condemns a chunk.
	if (!isKnown || known.crc != crc) && object.Sum(chunk) != hash {
		return false, false
	}
	s.note(hash, checksum{crc: crc, readAt: now})
	return true, isKnown && now-known.readAt <= hotTicks
}

// recheck is verify for a chunk that no reader is waiting for.
func (s *checksums) recheck(hashes object.ChunkHashes, index int, chunk []byte) bool {
	hash, _ := hashes.At(index)
	known, isKnown := s.find(hash)
	return isKnown && known.crc == crc32.Checksum(chunk, castagnoli) || hashes.Verify(index, chunk)
}

func (s *checksums) find(hash object.Hash) (known checksum, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known, ok = s.recent[hash]
	if !ok {
		known, ok = s.older[hash]
	}
	return known, ok
}

func (s *checksums) note(hash object.Hash, known checksum) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.recent) >= s.limit {
		s.older = s.recent
		s.recent = map[object.Hash]checksum{}
	}
	s.recent[hash] = known
}
