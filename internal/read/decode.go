package read

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"

	brotli "github.com/molecule-man/go-brrr"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// Each variant has copies of its own, so a cut may leave a site with only one that its client can't take. That is then decoded.
// The version's hash covers only the whole, so all of it is decoded and checked before any is sent, even for a range.

const (
	// maxDecoding reads may be decoding at once.
	maxDecoding = 2
	// maxDecodedBytes may be waiting for their clients. It is as large as an object that has variants can be.
	maxDecodedBytes = 64 << 20
)

var errNoRoomToDecode = object.Refuse(object.NotNow, "this box has only a compressed copy in reach, and no room to decode it now; try again")

// decode fills in an answer with plain bytes, from all of a variant.
func (r *Reader) decode(ctx context.Context, a *api.Answer, c *choice) error {
	select {
	case r.decoding <- struct{}{}:
		defer func() { <-r.decoding }()
	case <-ctx.Done():
		return errNoRoomToDecode
	}
	if !r.decoded.TryAcquire(c.span.Length) {
		return errNoRoomToDecode
	}
	body := &decodedBody{room: r.decoded, reserved: c.span.Length}
	first, source, rest, err := r.Fetcher.Read(ctx, c.needs, 0)
	if err == nil {
		packed := &api.Answer{First: first.Data, FirstRef: first.Ref, Rest: rest}
		body.data, err = unpack(&answerReader{left: packed.First, rest: rest}, c.stored, &a.Record, c.span)
		discard(packed)
	}
	if err != nil {
		body.Close()
		return err
	}
	a.Source = source
	a.First, _ = body.Next()
	if len(body.data) == 0 {
		body.Close()
	} else {
		a.Rest = body
	}
	return nil
}

// unpack gives a span of what a variant decodes to, if all of that is the record's bytes.
func unpack(packed io.Reader, encoding object.Encoding, rec *object.Record, span object.Span) ([]byte, error) {
	plain := packed
	switch encoding {
	case object.Brotli:
		plain = brotli.NewReader(packed)
	case object.Gzip:
		unzipped, err := gzip.NewReader(packed)
		if err != nil {
			return nil, fmt.Errorf("decode version %d: %w", rec.Version, err)
		}
		plain = unzipped
	}
	kept := make([]byte, 0, span.Length)
	buffer := make([]byte, min(rec.Size, object.ChunkBytes))
	var hashes object.ChunkHashes
	for i := range rec.Chunks() {
		at := rec.ChunkSpan(i)
		chunk := buffer[:at.Length]
		if _, err := io.ReadFull(plain, chunk); err != nil {
			return nil, fmt.Errorf("decode version %d: %w", rec.Version, err)
		}
		hashes = hashes.Add(chunk)
		from := max(span.Offset, at.Offset)
		to := min(span.End(), at.End())
		if from < to {
			kept = append(kept, chunk[from-at.Offset:to-at.Offset]...)
		}
	}
	if !rec.Matches(hashes) {
		return nil, fmt.Errorf("decode version %d: its %s variant has other bytes", rec.Version, encoding)
	}
	return kept, nil
}

// An answerReader is a fetch's bytes as an io.Reader.
type answerReader struct {
	left []byte
	rest api.Body
}

func (r *answerReader) Read(p []byte) (n int, err error) {
	if len(r.left) == 0 && r.rest == nil {
		return 0, io.EOF
	}
	if len(r.left) == 0 {
		r.left, err = r.rest.Next()
	}
	n = copy(p, r.left)
	r.left = r.left[n:]
	return n, err
}

// A decodedBody is plain bytes in memory. It implements api.Body.
type decodedBody struct {
	data     []byte
	room     *semaphore.Weighted
	reserved int64
}

func (b *decodedBody) Next() ([]byte, error) {
	if len(b.data) == 0 {
		return nil, io.EOF
	}
	next := b.data[:min(len(b.data), object.ChunkBytes)]
	b.data = b.data[len(next):]
	return next, nil
}

func (b *decodedBody) Close() {
	b.room.Release(b.reserved)
	b.reserved = 0
	b.data = nil
}
