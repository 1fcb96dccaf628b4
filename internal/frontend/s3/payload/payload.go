// Package payload unwraps the body of an S3 request, and checks every digest that came with it.
package payload

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"net/http"
	"strconv"

	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/sigv4"
)

// sizeBits is the most that a declared size may have, so that an int64 holds it.
const sizeBits = 63

// A Body is a request's own bytes. They are unchecked until Read gives io.EOF, which it
// does only if all is well: read to the end before acting on any of them.
type Body struct {
	// Size is the length that the client declared, or -1.
	Size int64
	// Checksum is the one that the client sent, if any. It is complete at io.EOF.
	Checksum Checksum

	from      io.Reader
	hashes    []hash.Hash
	checks    []func() error
	readBytes int64
	err       error
}

// Open unwraps raw, the body as it was sent. payloadHash and chain come from the request's signature.
func Open(h http.Header, raw io.Reader, rawSize int64, payloadHash string, chain *sigv4.Chain) (*Body, error) {
	b := &Body{Size: rawSize, from: raw}
	var err error
	b.Checksum, err = ChecksumOf(h)
	if err != nil {
		return nil, err
	}
	switch payloadHash {
	case sigv4.UnsignedPayload:
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		err = b.unchunk(h, nil, true)
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD":
		err = b.unchunk(h, chain, false)
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		err = b.unchunk(h, chain, true)
	default:
		if len(payloadHash) != hex.EncodedLen(sha256.Size) {
			return nil, fault.Bad("InvalidArgument", "x-amz-content-sha256 can't be %q", payloadHash)
		}
		b.check(sha256.New(), func(h hash.Hash) error {
			if hex.EncodeToString(h.Sum(nil)) != payloadHash {
				return fault.Bad("XAmzContentSHA256Mismatch", "the body is not the one that was signed, so nothing was stored")
			}
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	if values := h.Values("Content-Md5"); len(values) > 0 {
		b.check(md5.New(), Checksum{"md5", values[0]}.Verify)
	}
	if b.Checksum.Algorithm != "" {
		sum, err := b.Checksum.NewHash()
		if err != nil {
			return nil, err
		}
		b.check(sum, func(h hash.Hash) error { return b.Checksum.Verify(h) }) // its Value may come last
	}
	return b, nil
}

func (b *Body) unchunk(h http.Header, chain *sigv4.Chain, trailed bool) error {
	b.Size = -1
	if text := h.Get("X-Amz-Decoded-Content-Length"); text != "" {
		size, err := strconv.ParseUint(text, 10, sizeBits)
		if err != nil {
			return fault.Bad("InvalidArgument", "x-amz-decoded-content-length must be a number")
		}
		b.Size = int64(size)
	}
	b.from = newChunks(b.from, chain, trailed, &b.Checksum)
	return nil
}

func (b *Body) check(h hash.Hash, verify func(hash.Hash) error) {
	b.hashes = append(b.hashes, h)
	b.checks = append(b.checks, func() error { return verify(h) })
}

// AtEnd adds a check that must pass when the last byte has come.
func (b *Body) AtEnd(check func() error) { b.checks = append(b.checks, check) }

func (b *Body) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	n, err := b.from.Read(p)
	for _, h := range b.hashes {
		h.Write(p[:n])
	}
	b.readBytes += int64(n)
	tooLong := b.readBytes > b.Size
	endedShort := err == io.EOF && b.readBytes < b.Size
	if b.Size >= 0 && (tooLong || endedShort) {
		err = fault.Bad("IncompleteBody", "the body does not have the %d bytes that were declared", b.Size)
	}
	if err == io.EOF {
		err = b.verdict()
	}
	b.err = err
	if err != nil && err != io.EOF {
		return 0, err // with no bytes, since io.ReadFull drops an error that comes with all it asked for
	}
	return n, err
}

// verdict runs the checks once the last byte has come. It gives the first failure, or else io.EOF.
func (b *Body) verdict() error {
	for _, check := range b.checks {
		if err := check(); err != nil {
			return err
		}
	}
	return io.EOF
}

// Err is why Read failed, or nil.
func (b *Body) Err() error {
	if b.err == io.EOF {
		return nil
	}
	return b.err
}
