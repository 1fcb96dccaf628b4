package object

import "lukechampine.com/blake3"

const (
	// ChunkBytes is the unit that is hashed and moved. One chunk occupies the slowest
	// uplink (100 Mbit/s) for 5 ms, which bounds how long a bulk transfer can hold up a read.
	ChunkBytes = 64 << 10
	// MaxBytes is the largest file: five times the largest clip, with ChunkHashes that fit one message.
	MaxBytes = 256 << 20
	// HashBytes is the length of a Hash.
	HashBytes = 32
)

// A Hash is a BLAKE3 digest.
type Hash [HashBytes]byte

// Sum hashes one chunk.
func Sum(chunk []byte) Hash { return blake3.Sum256(chunk) }

// ChunkHashes holds the hashes of an object's chunks, end to end. Once checked against
// a Record it lets any chunk be verified alone, whoever it came from.
type ChunkHashes []byte

// Add appends the hash of the object's next chunk.
func (s ChunkHashes) Add(chunk []byte) ChunkHashes {
	sum := Sum(chunk)
	return append(s, sum[:]...)
}

// Root is the hash that a Record carries. For an object of one chunk it is that
// chunk's own hash, so that small objects need no ChunkHashes beside their record. The
// record's Size says which of the two meanings applies.
func (s ChunkHashes) Root() Hash {
	if len(s) == HashBytes {
		return Hash(s)
	}
	return Sum(s)
}

// Verify reports whether chunk is the object's chunk number index.
func (s ChunkHashes) Verify(index int, chunk []byte) bool { return s.Is(index, Sum(chunk)) }

// Is reports whether hash is that of the object's chunk number index.
func (s ChunkHashes) Is(index int, hash Hash) bool {
	own, ok := s.At(index)
	return ok && hash == own
}

// At is the hash of the object's chunk number index, if it has one.
func (s ChunkHashes) At(index int) (hash Hash, ok bool) {
	if index < 0 || index >= len(s)/HashBytes {
		return hash, false
	}
	return Hash(s[index*HashBytes:]), true
}

// Chunks is how many chunks the version has. An empty object has none.
func (r Record) Chunks() int { return int((r.Size + ChunkBytes - 1) / ChunkBytes) }

// ChunkSpan is where chunk number index lies in the version.
func (r Record) ChunkSpan(index int) Span {
	offset := int64(index) * ChunkBytes
	return Span{offset, min(ChunkBytes, r.Size-offset)}
}

// InlineChunkHashes returns the version's ChunkHashes if the record alone determines them.
func (r Record) InlineChunkHashes() (ChunkHashes, bool) {
	if r.Chunks() > 1 {
		return nil, false
	}
	root := r.Root // or the whole record would be moved to the heap
	return root[:r.Chunks()*HashBytes], true
}

// Matches reports whether hashes are this version's.
func (r Record) Matches(hashes ChunkHashes) bool {
	return len(hashes) == r.Chunks()*HashBytes && hashes.Root() == r.Root
}
