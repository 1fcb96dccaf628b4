package payload

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/frontend/s3/fault"
)

const (
	checksumPrefix = "x-amz-checksum-"
	// nvmePolynomial is CRC-64/NVME's, reversed as hash/crc64 wants it.
	nvmePolynomial = 0x9a6c9329ac4bc9b5
)

// A Checksum is one of the x-amz-checksum-* values. The zero Checksum is none.
type Checksum struct {
	// Algorithm is in lower case, as in "crc32".
	Algorithm string
	// Value is in base64.
	Value string
}

// Header is the name of the header that carries it.
func (c Checksum) Header() string { return checksumPrefix + c.Algorithm }

// NewHash starts a hash by the checksum's algorithm.
func (c Checksum) NewHash() (hash.Hash, error) {
	switch c.Algorithm {
	case "crc32":
		return crc32.NewIEEE(), nil
	case "crc32c":
		return crc32.New(crc32.MakeTable(crc32.Castagnoli)), nil
	case "crc64nvme":
		return crc64.New(crc64.MakeTable(nvmePolynomial)), nil
	case "md5":
		return md5.New(), nil
	case "sha1":
		return sha1.New(), nil
	case "sha256":
		return sha256.New(), nil
	case "sha512":
		return sha512.New(), nil
	}
	return nil, fault.NotImplemented("the checksum " + c.Algorithm)
}

// Verify refuses unless h, from NewHash, has the checksum's value.
func (c Checksum) Verify(h hash.Hash) error {
	return c.VerifyValue(base64.StdEncoding.EncodeToString(h.Sum(nil)))
}

// VerifyValue refuses unless the checksum has a value.
func (c Checksum) VerifyValue(value string) error {
	if value != c.Value {
		return fault.Bad("BadDigest", "the %s checksum does not match the bytes that arrived, so nothing was stored", c.Algorithm)
	}
	return nil
}

// ChecksumOf finds the checksum that a request declares. If that comes in a trailer, its Value is empty.
func ChecksumOf(h http.Header) (Checksum, error) {
	var found []Checksum
	if algorithm, ok := strings.CutPrefix(strings.ToLower(h.Get("X-Amz-Trailer")), checksumPrefix); ok {
		found = append(found, Checksum{Algorithm: algorithm})
	}
	for name := range h {
		algorithm, ok := strings.CutPrefix(strings.ToLower(name), checksumPrefix)
		if ok && algorithm != "algorithm" && algorithm != "type" && algorithm != "mode" {
			found = append(found, Checksum{algorithm, h.Get(name)})
		}
	}
	switch len(found) {
	case 0:
		return Checksum{}, nil
	case 1:
		return found[0], nil
	}
	return Checksum{}, fault.Bad("InvalidRequest", "a request may have only one x-amz-checksum-* value")
}

// IsChecksumOfNothing reports whether a header is an x-amz-checksum-* of no bytes.
func IsChecksumOfNothing(name, value string) bool {
	algorithm, isChecksum := strings.CutPrefix(strings.ToLower(name), checksumPrefix)
	c := Checksum{Algorithm: algorithm, Value: value}
	h, err := c.NewHash()
	return isChecksum && err == nil && c.Verify(h) == nil
}
