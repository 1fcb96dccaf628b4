package publish

import (
	"errors"
	"hash"
	"io"

	"harborline.example/tidewater/internal/object"
)

// headChunks is how much of a body is read before any holder is chosen: 1 MB, which is all of most objects.
const headChunks = 16

// A body cuts a client's upload into chunks, and hashes them.
type body struct {
	in       io.Reader
	declared int64 // the length that the client gave, or -1
	read     int64
	ended    bool
	hashes   object.ChunkHashes
	md5      hash.Hash // for S3's ETag, or nil if that is not made of it
}

func newBody(in io.Reader, declared int64) *body {
	return &body{in: in, declared: declared}
}

// head reads up to so many chunks.
func (b *body) head(most int) ([][]byte, error) {
	var chunks [][]byte
	for !b.ended && len(chunks) < most {
		chunk, err := b.next()
		if err != nil {
			return nil, err
		}
		if len(chunk) > 0 {
			chunks = append(chunks, chunk)
		}
	}
	return chunks, nil
}

// next returns the next chunk, which is empty if the body has ended.
func (b *body) next() ([]byte, error) {
	room := int64(object.ChunkBytes)
	if b.declared >= 0 {
		room = min(room, b.declared-b.read+1) // one more, to see the end
	}
	chunk := make([]byte, 0, room)
	// Not io.ReadFull: it can't tell a short last chunk from a reader that itself says ErrUnexpectedEOF.
	for !b.ended && len(chunk) < cap(chunk) {
		n, err := b.in.Read(chunk[len(chunk):cap(chunk)])
		chunk = chunk[:len(chunk)+n]
		b.ended = err == io.EOF
		if _, refused := errors.AsType[*object.Refusal](err); refused {
			return nil, err
		} else if err != nil && !b.ended {
			return nil, object.Refuse(object.Malformed, "the upload broke off after %d bytes: %v", b.read+int64(len(chunk)), err)
		}
	}
	b.read += int64(len(chunk))
	switch {
	case b.read > object.MaxBytes:
		return nil, errTooLarge()
	case b.contradictsLength():
		return nil, object.Refuse(object.Malformed, "the upload doesn't have the %d bytes that it declared", b.declared)
	case len(chunk) > 0:
		b.hashes = b.hashes.Add(chunk)
		if b.md5 != nil {
			b.md5.Write(chunk)
		}
	}
	return chunk, nil
}

// contradictsLength reports whether the body has run past the length that the client declared, or has ended short of it.
func (b *body) contradictsLength() bool {
	if b.declared < 0 {
		return false
	}
	endedEarly := b.ended && b.read < b.declared
	return b.read > b.declared || endedEarly
}

// sum is the hash of the chunk that was read at an offset.
func (b *body) sum(offset int64) object.ChunkHashes {
	return b.hashes[offset/object.ChunkBytes*object.HashBytes:][:object.HashBytes]
}
