package payload

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
)

// A CRC of some pieces, end to end, follows from theirs and their lengths. So a large object's can be checked without reading it again.

// A JoinedCRC is the CRC of the pieces that have been added to it.
type JoinedCRC struct {
	algorithm string
	// polynomial is reversed, as are the other numbers: the top one of their bits stands for x⁰.
	polynomial uint64
	bits       int
	value      uint64
}

// NewJoinedCRC reports false if the checksum is of a kind that can't be joined.
func (c Checksum) NewJoinedCRC() (*JoinedCRC, bool) {
	switch c.Algorithm {
	case "crc32":
		return &JoinedCRC{algorithm: c.Algorithm, polynomial: crc32.IEEE, bits: 32}, true
	case "crc32c":
		return &JoinedCRC{algorithm: c.Algorithm, polynomial: crc32.Castagnoli, bits: 32}, true
	case "crc64nvme":
		return &JoinedCRC{algorithm: c.Algorithm, polynomial: nvmePolynomial, bits: 64}, true
	}
	return nil, false
}

// Add appends a piece. It reports false if that piece's checksum is of another kind.
func (j *JoinedCRC) Add(piece Checksum, size int64) bool {
	sum, err := base64.StdEncoding.DecodeString(piece.Value)
	if err != nil || piece.Algorithm != j.algorithm || 8*len(sum) != j.bits {
		return false
	}
	shift := uint64(1) << (j.bits - 1 - 8) // x⁸, by which each byte that follows multiplies a CRC
	for ; size > 0; size /= 2 {
		if size%2 == 1 {
			j.value = j.multiply(j.value, shift)
		}
		shift = j.multiply(shift, shift)
	}
	j.value ^= binary.BigEndian.Uint64(append(make([]byte, 8-len(sum)), sum...))
	return true
}

// Checksum is that of all the pieces.
func (j *JoinedCRC) Checksum() Checksum {
	sum := binary.BigEndian.AppendUint64(nil, j.value)
	return Checksum{Algorithm: j.algorithm, Value: base64.StdEncoding.EncodeToString(sum[len(sum)-j.bits/8:])}
}

// multiply is modulo the polynomial.
func (j *JoinedCRC) multiply(a, b uint64) (product uint64) {
	for term := uint64(1) << (j.bits - 1); term != 0; term >>= 1 {
		if a&term != 0 {
			product ^= b
		}
		b = b>>1 ^ (b&1)*j.polynomial
	}
	return product
}
