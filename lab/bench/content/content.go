// Package content makes the bytes that the lab publishes. Any part of any publish can be
// made again from its name and number, so every answer can be checked with nothing stored.
package content

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"io"
)

// Content is the bytes of one publish: an AES-CTR keystream, which is incompressible,
// can be entered at any offset, and costs far less than the socket that carries it.
type Content struct {
	Name string
	// Number is unique to the publish within a run, positive, and rises in the workload's order.
	Number uint64
	Size   int64
}

// A Stream yields a Content's bytes in order.
type Stream struct {
	keystream cipher.Stream
	left      int64
}

// From returns the bytes from offset to the end.
func (c Content) From(offset int64) *Stream {
	key := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 128), c.Number), c.Name...))
	block, _ := aes.NewCipher(key[:16]) // fails only on a wrong key length
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	keystream := cipher.NewCTR(block, counter[:])
	keystream.XORKeyStream(skipped[:offset%aes.BlockSize], skipped[:offset%aes.BlockSize])
	return &Stream{keystream, max(0, c.Size-offset)}
}

// Read implements io.Reader.
func (s *Stream) Read(p []byte) (int, error) {
	if s.left == 0 {
		return 0, io.EOF
	}
	p = p[:min(int64(len(p)), s.left)]
	clear(p)
	s.keystream.XORKeyStream(p, p)
	s.left -= int64(len(p))
	return len(p), nil
}

// Consume reports whether p is the stream's next bytes, and moves past them.
// It overwrites p, which spares it a second buffer.
func (s *Stream) Consume(p []byte) bool {
	if int64(len(p)) > s.left {
		return false
	}
	s.left -= int64(len(p))
	s.keystream.XORKeyStream(p, p)
	return len(p) == 0 || p[0] == 0 && bytes.Equal(p[1:], p[:len(p)-1])
}

// A Fingerprint tells whose bytes a file claims to be. Only objects of a few bytes ever share
// one, and those then have the same bytes altogether.
type Fingerprint struct {
	Size int64
	// Head is the first bytes, padded with zeros.
	Head [16]byte
}

// Fingerprint is the content's size and first bytes.
func (c Content) Fingerprint() Fingerprint {
	f := Fingerprint{Size: c.Size}
	c.From(0).Read(f.Head[:])
	return f
}
