package object

import (
	"encoding/binary"

	"lukechampine.com/blake3"
)

// A RootHash works out the Root of more than one chunk, in constant memory.
type RootHash struct {
	hashes *blake3.Hasher
	// chunk has the bytes that have yet to be hashed.
	chunk []byte
}

// NewRootHash goes on after whole chunks that have some hashes, which may be none.
func NewRootHash(earlier ChunkHashes) *RootHash {
	h := &RootHash{hashes: blake3.New(HashBytes, nil), chunk: make([]byte, 0, ChunkBytes)}
	h.hashes.Write(earlier)
	return h
}

// Write never fails.
func (h *RootHash) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), ChunkBytes-len(h.chunk))
		h.chunk = append(h.chunk, rest[:n]...)
		rest = rest[n:]
		if len(h.chunk) == ChunkBytes {
			h.endChunk()
		}
	}
	return len(p), nil
}

func (h *RootHash) endChunk() {
	sum := Sum(h.chunk)
	h.hashes.Write(sum[:])
	h.chunk = h.chunk[:0]
}

// Root ends the writing.
func (h *RootHash) Root() Hash {
	if len(h.chunk) > 0 {
		h.endChunk()
	}
	return Hash(h.hashes.Sum(nil))
}

// RootOfParts stands for the Root of parts that need not be whole chunks, and so has no other use
// than to tell versions apart.
func RootOfParts(parts []Record) Hash {
	var roots []byte
	for i := range parts {
		roots = append(binary.BigEndian.AppendUint64(roots, uint64(parts[i].Size)), parts[i].Root[:]...)
	}
	return Sum(roots)
}
