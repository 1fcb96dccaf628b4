// Package compress gives a version its compressed variants, once, on its way in. Each variant is published as a staged
// version of its own, so it is saved, verified, fetched and placed as any bytes are, and a read compresses nothing.
package compress

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"runtime"
	"strings"
	"sync"
	"time"

	brotli "github.com/molecule-man/go-brrr"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// Below leastBytes an answer fits one packet as it is.
	leastBytes = 1000
	// mostBytes is the largest object that is compressed. It is held in memory meanwhile.
	mostBytes = 64 << 20
	// Any upload may hold smallBytes, as it does in the publisher. Larger ones share heldBytes.
	smallBytes = 1 << 20
	heldBytes  = 2 * mostBytes
	// patience is how long an upload waits for memory, or for a core.
	patience = 30 * time.Second
	// brotliQuality is the highest that is about as quick as gzip. journal/compression.md has the others.
	brotliQuality = 6
)

type publisher struct {
	api.Publisher
	memory, cores *semaphore.Weighted
}

// Publisher wraps a Publisher. It takes at most half of the box's cores from reads.
func Publisher(next api.Publisher) api.Publisher {
	return &publisher{
		Publisher: next,
		memory:    semaphore.NewWeighted(heldBytes),
		cores:     semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))),
	}
}

// Publish saves the variants first, so that a version has them from the moment that it exists.
func (p *publisher) Publish(ctx context.Context, u api.Upload) (rec object.Record, err error) {
	if !worthTrying(u) {
		return p.Publisher.Publish(ctx, u)
	}
	var body bytes.Buffer
	err = readMore(&body, u.Body, smallBytes)
	if err == nil {
		held := int64(mostBytes)
		if u.Size >= 0 {
			held = u.Size
		}
		if err := acquire(ctx, p.memory, held); err != nil {
			return rec, err
		}
		defer p.memory.Release(held)
		body.Grow(int(max(u.Size, 0)) + bytes.MinRead)
		err = readMore(&body, u.Body, mostBytes+1-smallBytes)
	}
	plain := body.Bytes()
	whole := err == io.EOF
	// Whatever is wrong with the body is for the next publisher to find, and to put into words.
	if err != nil {
		u.Body = ended{err}
	}
	u.Body = io.MultiReader(&body, u.Body)
	if !whole || len(plain) < leastBytes {
		return p.Publisher.Publish(ctx, u)
	}
	return p.publishWithVariants(ctx, u, plain)
}

// publishWithVariants publishes an upload whose whole body is plain.
func (p *publisher) publishWithVariants(ctx context.Context, u api.Upload, plain []byte) (object.Record, error) {
	variants, variantBytes, err := p.stageVariants(ctx, u.Name, plain)
	if err != nil {
		return object.Record{}, err
	}
	withVariants := u
	withVariants.Encoded = variants
	counted := u.Origin != nil && variantBytes > 0
	if counted {
		withVariants.Origin = new(*u.Origin)
		withVariants.Origin.EncodedBytes = variantBytes
	}
	rec, err := p.Publisher.Publish(ctx, withVariants)
	if err == nil || object.AsRefusal(err).Reason == object.NotNow {
		return rec, err
	}
	p.discard(ctx, u.Name, variants)
	if counted && object.AsRefusal(err).Reason == object.NoRoom { // it may fit the quota alone
		u.Body = bytes.NewReader(plain)
		return p.Publisher.Publish(ctx, u)
	}
	return rec, err
}

// readMore is io.CopyN, but for keeping an error that comes with the last of the n bytes, as a wrong checksum may.
func readMore(to *bytes.Buffer, from io.Reader, n int64) error {
	got, err := to.ReadFrom(io.LimitReader(from, n))
	if err == nil && got < n {
		return io.EOF
	}
	return err
}

type ended struct{ err error }

func (e ended) Read([]byte) (int, error) { return 0, e.err }

// worthTrying goes by the type, so that pictures and video pass straight through.
func worthTrying(u api.Upload) bool {
	wrongSize := u.Size >= 0 && (u.Size < leastBytes || u.Size > mostBytes)
	alreadyEncoded := u.Meta["content-encoding"] != ""
	forbidden := strings.Contains(u.Meta[object.MetaCacheControl], "no-transform")
	if wrongSize || alreadyEncoded || forbidden {
		return false
	}
	rec := object.Record{Name: u.Name, ContentType: u.ContentType}
	kind, _, _ := strings.Cut(strings.ToLower(rec.Type()), ";")
	for _, ending := range []string{"json", "xml", "javascript", "yaml", "mpegurl", "wasm", "/ttf", "/otf", "icon"} {
		if strings.HasSuffix(strings.TrimSpace(kind), ending) {
			return true
		}
	}
	return strings.HasPrefix(kind, "text/")
}

// stageVariants makes both variants or neither. A version that is refused room for them goes without.
func (p *publisher) stageVariants(ctx context.Context, name object.Name, plain []byte) (e object.Encoded, totalBytes int64, err error) {
	if err := acquire(ctx, p.cores, 1); err != nil {
		return e, 0, err
	}
	br, gz := encode(plain)
	p.cores.Release(1)
	if br == nil {
		return e, 0, nil
	}
	stage := func(variant []byte) (object.Version, error) {
		rec, err := p.Publisher.Publish(ctx, api.Upload{
			Name:      name,
			Size:      int64(len(variant)),
			Body:      bytes.NewReader(variant),
			Staged:    true,
			IsEncoded: true,
		})
		return rec.Version, err
	}
	var both sync.WaitGroup
	var brErr, gzErr error
	both.Go(func() { e.Brotli, brErr = stage(br) })
	e.Gzip, gzErr = stage(gz)
	both.Wait()
	err = errors.Join(brErr, gzErr)
	if err == nil {
		return e, int64(len(br) + len(gz)), nil
	}
	if refusal := object.AsRefusal(err); refusal.Reason == object.NotNow {
		return object.Encoded{}, 0, refusal
	}
	p.discard(ctx, name, e)
	return object.Encoded{}, 0, nil
}

// discard frees variants that no version will have. If it fails, the ledger does so in a day.
func (p *publisher) discard(ctx context.Context, name object.Name, e object.Encoded) {
	for _, v := range []object.Version{e.Brotli, e.Gzip} {
		if v != 0 {
			_, _ = p.Release(ctx, name, v)
		}
	}
}

// encode gives nothing unless gzip saves an eighth. Writes to a buffer can't fail.
func encode(plain []byte) (br, gz []byte) {
	var zipped, brotlied bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = zipper.Write(plain)
	_ = zipper.Close()
	if zipped.Len() > len(plain)-len(plain)/8 {
		return nil, nil
	}
	w, err := brotli.NewWriterOptions(&brotlied, brotliQuality, brotli.WriterOptions{SizeHint: uint(len(plain))})
	if err == nil {
		_, err = w.Write(plain)
		err = errors.Join(err, w.Close())
	}
	// No hash can catch a compressor's mistake, and a reader would get it as the version's bytes.
	if err != nil || !decodesTo(brotli.NewReader(bytes.NewReader(brotlied.Bytes())), plain) {
		return nil, nil
	}
	if unzipper, err := gzip.NewReader(bytes.NewReader(zipped.Bytes())); err != nil || !decodesTo(unzipper, plain) {
		return nil, nil
	}
	return brotlied.Bytes(), zipped.Bytes()
}

func decodesTo(decoder io.Reader, plain []byte) bool {
	buffer := make([]byte, min(len(plain), object.ChunkBytes))
	for {
		n, err := decoder.Read(buffer)
		var same bool
		plain, same = bytes.CutPrefix(plain, buffer[:n])
		if !same || err != nil {
			return same && err == io.EOF && len(plain) == 0
		}
	}
}

func acquire(ctx context.Context, s *semaphore.Weighted, n int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if s.Acquire(ctx, n) != nil {
		return object.Refuse(object.NotNow, "this box is busy compressing other uploads, so nothing was published; try again")
	}
	return nil
}
