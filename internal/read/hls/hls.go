// Package hls holds the reads of low-latency HLS until they can be answered: that of a playlist with _HLS_msn, and
// that of a part which a playlist has hinted at. Every other read passes straight through, and no bytes are changed.
package hls

import (
	"compress/gzip"
	"context"
	"io"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	brotli "github.com/molecule-man/go-brrr"
	"golang.org/x/sync/singleflight"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxPlaylistBytes is a day of two-second segments. A larger playlist holds no read.
	maxPlaylistBytes = 4 << 20
	// maxPlaylists have been parsed, and are remembered by root and name.
	maxPlaylists = 1024
	// parseTimeout bounds the reading of a playlist, which many clients may share.
	parseTimeout = 5 * time.Second
	// catchUpTime is how long a box allows for being behind the ledger, before it calls a client's number too high.
	catchUpTime = time.Second
)

// A Catalog is what a Reader needs of the ledger.
type Catalog interface {
	Newest(object.Name) (object.Record, bool)
	WatchApart(func(ledger.Change))
	Expedite() (done func())
}

// A Reader implements api.Reader. It goes below the check of a client's right to read.
type Reader struct {
	next      api.Reader
	news      *news
	playlists *lru.Cache[string, playlist]
	parsing   singleflight.Group
}

// New makes a Reader. Call it before the ledger runs.
func New(next api.Reader, catalog Catalog) *Reader {
	playlists, _ := lru.New[string, playlist](maxPlaylists) // it fails only for a size of zero
	return &Reader{next: next, news: newNews(catalog), playlists: playlists}
}

// Open implements api.Reader.
func (r *Reader) Open(ctx context.Context, q api.Query) (answer api.Answer, err error) {
	answer, err = r.next.Open(ctx, q)
	switch {
	case q.Version != 0 || q.OnlySettings:
	case err == nil && q.Proof.RawQuery != "" && isPlaylist(q.Name) && answer.Record.Origin == nil: // an origin holds its own
		return r.awaitPoint(ctx, q, answer)
	case err != nil && !q.Peek && object.AsRefusal(err).Reason == object.NotFound:
		return r.awaitPart(ctx, q, err)
	}
	return answer, err
}

func isPlaylist(name object.Name) bool { return strings.HasSuffix(string(name), ".m3u8") }

// awaitPoint gives the first version of a playlist, from this answer's on, that lists what the client is waiting for.
func (r *Reader) awaitPoint(ctx context.Context, q api.Query, answer api.Answer) (api.Answer, error) {
	at, isGiven, err := parsePoint(q.Proof.RawQuery)
	for began := time.Now(); isGiven && err == nil; {
		var p playlist
		p, err = r.parse(answer.Record)
		if err != nil || !p.isLive() || p.lists(at) {
			break
		}
		discard(answer)
		patience := p.patience()
		refusal := object.Refuse(object.NotNow, "%s has not got as far as segment %d in %v; its encoder may have stopped", q.Name, at.segment, patience)
		if p.isFarFrom(at) && !answer.Stale {
			patience = catchUpTime
			refusal = object.Refuse(object.Malformed, "_HLS_msn=%d is too far beyond the end of %s, which has yet to finish segment %d", at.segment, q.Name, p.next)
		}
		q.MinVersion, err = r.news.await(ctx, q.Name, answer.Record.Version, began.Add(patience), refusal)
		if err != nil {
			return api.Answer{}, err
		}
		answer, err = r.next.Open(ctx, q)
	}
	if err != nil {
		discard(answer)
		return api.Answer{}, err
	}
	return answer, nil
}

// awaitPart waits for a name that doesn't exist, if a playlist hints at it.
func (r *Reader) awaitPart(ctx context.Context, q api.Query, absence error) (api.Answer, error) {
	for _, name := range r.news.playlistsNear(q.Name) {
		rec, ok := r.news.catalog.Newest(name)
		if !ok || rec.Deleted {
			continue
		}
		p, err := r.parse(rec)
		if err != nil || !p.isLive() || !slices.Contains(p.hints, q.Name) {
			continue
		}
		newest, err := r.news.await(ctx, q.Name, object.AsRefusal(absence).Version, time.Now().Add(p.patience()), absence)
		if err != nil {
			return api.Answer{}, err
		}
		q.MinVersion = max(q.MinVersion, newest)
		return r.next.Open(ctx, q)
	}
	// The part may have come meanwhile, and a playlist that hints at the next.
	if rec, ok := r.news.catalog.Newest(q.Name); ok && !rec.Deleted && rec.Origin == nil {
		return r.next.Open(ctx, q)
	}
	return api.Answer{}, absence
}

// parse reads a version of a playlist, once for all its readers.
func (r *Reader) parse(rec object.Record) (playlist, error) {
	key := string(rec.Root[:]) + rec.Meta["content-encoding"] + "/" + string(rec.Name)
	if p, ok := r.playlists.Get(key); ok || rec.Size > maxPlaylistBytes {
		return p, nil
	}
	shared, err, _ := r.parsing.Do(key, func() (any, error) {
		text, err := r.text(rec)
		if err != nil {
			return playlist{}, object.Refuse(object.NotNow, "read version %d of %s: %v", rec.Version, rec.Name, err)
		}
		p := parsePlaylist(rec.Name, text)
		r.playlists.Add(key, p)
		return p, nil
	})
	return shared.(playlist), err
}

func (r *Reader) text(rec object.Record) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), parseTimeout)
	defer cancel()
	answer, err := r.next.Open(ctx, api.Query{Name: rec.Name, Version: rec.Version})
	defer discard(answer)
	if err != nil {
		return "", err
	}
	var body io.Reader = &api.Stream{Answer: answer}
	switch object.Encoding(strings.ToLower(rec.Meta["content-encoding"])) {
	case object.Gzip:
		body, err = gzip.NewReader(body)
	case object.Brotli:
		body = brotli.NewReader(body)
	}
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(io.LimitReader(body, maxPlaylistBytes+1))
	if len(text) > maxPlaylistBytes {
		return "", nil // which is not live
	}
	return string(text), err
}

func discard(answer api.Answer) {
	answer.FirstRef.Release()
	if answer.Rest != nil {
		answer.Rest.Close()
	}
}
