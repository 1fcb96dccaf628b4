// Package compress gives a version its compressed variants, once, on its way in. Each variant is published as a staged
// version of its own, so it is saved, verified, fetched and placed as any bytes are, and a read compresses nothing.
package compress

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	brotli "github.com/molecule-man/go-brrr"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/sys/tune"
)

const (
	// Below leastBytes an answer fits one packet as it is.
	leastBytes = 1000
	// mostBytes is the largest object that is compressed. It is held in memory meanwhile.
	mostBytes = 64 << 20
	// Any upload may hold smallBytes, and variants of as much: the gate that let it in has counted those.
	// Beyond that, bodies share mostBytes, and variants twice mostVariantBytes.
	smallBytes       = 1 << 20
	mostVariantBytes = 24 << 20
	// brotliQuality is the highest that is about as quick as gzip. journal/compression.md has the others.
	brotliQuality = 6
)

// Quotas is what a publisher needs of *ledger.Ledger.
type Quotas interface {
	RoomForVariants(bucket string) int64
	MayPullVariants(name object.Name, sizes ...int64) bool
}

type publisher struct {
	api.Publisher
	quotas Quotas
	bodies *memory
	room   *room
	// These are held only for the box's own work, whose pace no client sets, so an upload waits its turn for them.
	variants, cores *semaphore.Weighted
}

// Publisher wraps a Publisher. It takes at most half of the box's cores from reads.
func Publisher(next api.Publisher, quotas Quotas) api.Publisher {
	return &publisher{
		Publisher: next,
		quotas:    quotas,
		bodies:    newMemory(mostBytes),
		room:      &room{left: quotas.RoomForVariants, taken: map[string]int64{}},
		variants:  semaphore.NewWeighted(2 * mostVariantBytes),
		cores:     semaphore.NewWeighted(int64(max(tune.MostThreads()/2, 1))),
	}
}

// Publish saves the variants first, so that a version has them from the moment that it exists.
// It never refuses for want of the means to make them: the plain bytes serve every reader.
func (p *publisher) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	if !worthTrying(u) {
		return p.Publisher.Publish(ctx, u)
	}
	body := &hold{memory: p.bodies, isFetch: u.Origin != nil}
	defer body.release()
	err := body.read(ctx, u)
	body.trim()
	if err == io.EOF && body.size >= leastBytes {
		return p.publishWithVariants(ctx, u, &body.blocks)
	}
	// Whatever is wrong with the body is for the next publisher to find, and to put into words.
	if err != nil {
		u.Body = ended{err}
	}
	u.Body = io.MultiReader(body, u.Body)
	return p.Publisher.Publish(ctx, u)
}

// publishWithVariants publishes an upload whose whole body is plain.
func (p *publisher) publishWithVariants(ctx context.Context, u api.Upload, plain *blocks) (object.Record, error) {
	variants, err := p.stageVariants(ctx, u, plain)
	if err != nil {
		return object.Record{}, err
	}
	permit := u.Permit
	wasSaved := false
	u.Permit = func() error {
		wasSaved = true
		if permit == nil {
			return nil
		}
		return permit()
	}
	u.Body = plain.reader()
	u.Encoded = variants
	rec, err := p.Publisher.Publish(ctx, u)
	if _, mayCommit := errors.AsType[*api.Unanswered](err); err == nil || mayCommit || variants == (object.Encoded{}) {
		return rec, err
	}
	p.discard(ctx, u.Name, variants)

	// The variants may have taken the version's own room, which their holders free as they hear of the release.
	const (
		tries = 3
		pause = 700 * time.Millisecond
	)
	u.Encoded = object.Encoded{}
	for range tries {
		if err == nil || wasSaved || object.AsRefusal(err).Reason != object.NoRoom || !sleep.For(ctx, pause) {
			break
		}
		u.Body = plain.reader()
		rec, err = p.Publisher.Publish(ctx, u)
	}
	return rec, err
}

type ended struct{ err error }

func (e ended) Read([]byte) (int, error) { return 0, e.err }

// worthTrying goes by the type, so that pictures and video pass straight through.
func worthTrying(u api.Upload) bool {
	wrongSize := u.Size >= 0 && (u.Size < leastBytes || u.Size > mostBytes)
	alreadyEncoded := u.Meta["content-encoding"] != ""
	forbidden := strings.Contains(u.Meta[object.MetaCacheControl], "no-transform")
	if wrongSize || alreadyEncoded || forbidden || u.Joined != nil {
		return false
	}
	rec := object.Record{Name: u.Name, ContentType: u.ContentType}
	kind, _, _ := strings.Cut(strings.ToLower(rec.Type()), ";")
	for _, ending := range []string{"json", "xml", "javascript", "yaml", "mpegurl", "wasm", "/ttf", "/otf", "icon", "vector-tile", "protobuf", "fontobject", "/bmp"} {
		if strings.HasSuffix(strings.TrimSpace(kind), ending) {
			return true
		}
	}
	isMedia := strings.HasPrefix(kind, "image/") || strings.HasPrefix(kind, "video/") || strings.HasPrefix(kind, "audio/")
	return strings.HasPrefix(kind, "text/") || u.Compressible && !isMedia
}

// stageVariants makes both variants or neither. A version that is refused room for them goes without.
func (p *publisher) stageVariants(ctx context.Context, u api.Upload, plain *blocks) (e object.Encoded, err error) {
	if plain.size > smallBytes {
		mostHeld := 2 * min(plain.size, mostVariantBytes)
		if p.variants.Acquire(ctx, mostHeld) != nil {
			return e, nil
		}
		defer p.variants.Release(mostHeld)
	}
	if p.cores.Acquire(ctx, 1) != nil {
		return e, nil
	}
	br, gz := encode(plain)
	p.cores.Release(1)
	if br == nil {
		return e, nil
	}
	var origin *object.Origin
	if u.Origin != nil {
		if !p.quotas.MayPullVariants(u.Name, plain.size, br.size, gz.size) {
			return e, nil
		}
		origin = &object.Origin{} // so that they count toward the quota, as what they were made from does
	} else {
		if !p.room.take(u.Name.Bucket(), br.size+gz.size) {
			return e, nil
		}
		defer p.room.give(u.Name.Bucket(), br.size+gz.size)
	}
	stage := func(variant *blocks) (object.Version, error) {
		rec, err := p.Publisher.Publish(ctx, api.Upload{
			Name:      u.Name,
			Size:      variant.size,
			Body:      variant.reader(),
			Origin:    origin,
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
		return e, nil
	}
	p.discard(ctx, u.Name, e)
	if refusal := object.AsRefusal(err); refusal.Reason == object.NotNow {
		return object.Encoded{}, refusal
	}
	return object.Encoded{}, nil
}

// discard frees variants that no version will have. If the ledger can't be reached, it does so itself in a day.
func (p *publisher) discard(ctx context.Context, name object.Name, e object.Encoded) {
	var releases sync.WaitGroup
	for _, v := range []object.Version{e.Brotli, e.Gzip} {
		if v != 0 {
			releases.Go(func() { _, _ = p.Erase(caller.Itself(context.WithoutCancel(ctx)), name, v) })
		}
	}
	releases.Wait()
}

// encode gives nothing unless gzip saves an eighth, and both variants are within mostVariantBytes.
func encode(plain *blocks) (br, gz *blocks) {
	gz = &blocks{limit: min(plain.size-plain.size/8, mostVariantBytes)}
	if writeAll(gzip.NewWriter(gz), plain) != nil {
		return nil, nil
	}
	br = &blocks{limit: min(plain.size, mostVariantBytes)}
	w, err := brotli.NewWriterOptions(br, brotliQuality, brotli.WriterOptions{SizeHint: uint(plain.size)})
	// No hash can catch a compressor's mistake, and a reader would get it as the version's bytes.
	if err != nil || writeAll(w, plain) != nil || !decodesTo(brotli.NewReader(br.reader()), plain) {
		return nil, nil
	}
	if unzipper, err := gzip.NewReader(gz.reader()); err != nil || !decodesTo(unzipper, plain) {
		return nil, nil
	}
	return br, gz
}

func writeAll(encoder io.WriteCloser, plain *blocks) error {
	_, err := io.Copy(encoder, plain.reader())
	return errors.Join(err, encoder.Close())
}

func decodesTo(decoder io.Reader, plain *blocks) bool {
	buffer := make([]byte, min(plain.size, blockBytes))
	for _, piece := range plain.pieces {
		decoded := buffer[:len(piece)]
		if _, err := io.ReadFull(decoder, decoded); err != nil || !bytes.Equal(decoded, piece) {
			return false
		}
	}
	_, err := io.ReadFull(decoder, buffer[:1])
	return err == io.EOF
}
