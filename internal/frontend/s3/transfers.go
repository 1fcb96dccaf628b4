package s3

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/object"
)

// A tool whose transfer is broken off asks for the rest by itself, and many set no condition. What broke it off may
// well have changed the version too. So the box remembers the transfers that it has not finished.

// maxUnfinished are remembered for one downloader, which is more than a tool has under way.
const maxUnfinished = 16

type transfers struct {
	mu         sync.Mutex // also guards what changes in each transfer
	unfinished *lru.LRU[downloader, []*transfer]
}

func newTransfers() *transfers {
	unfinished, _ := lru.NewLRU[downloader, []*transfer](maxDownloads, nil) // which fails only for a size of zero
	return &transfers{unfinished: unfinished}
}

// A transfer is an answer's bytes on their way.
type transfer struct {
	version object.Version
	size    int64
	span    object.Span
	// reached is the offset up to which bytes have been handed over, and at is when the last were.
	reached int64
	at      time.Time
}

// admit refuses the rest of a transfer, if that would be of another version.
func (ts *transfers) admit(r *http.Request, name object.Name, version object.Version, now time.Time) error {
	asked := r.Header.Get("Range")
	if !isUnchecked(r.Header) || strings.HasPrefix(asked, "bytes=-") {
		return nil
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	unfinished, _ := ts.unfinished.Peek(downloaderOf(r, name))
	for _, t := range unfinished {
		span, _ := byterange.Select(asked, t.size)
		isRest := t.span.Offset < span.Offset && span.Offset <= t.reached && span.End() == t.span.End()
		if isRest && t.version != version && now.Sub(t.at) <= downloadPause {
			return refuseSplice(now.Sub(t.at))
		}
	}
	return nil
}

// watch remembers an answer until all of it has been sent. One that comes in a single piece is not broken off by anything here.
func (ts *transfers) watch(who downloader, answer *api.Answer, now time.Time) {
	if answer.Rest == nil {
		return
	}
	t := &transfer{
		version: answer.Record.Version,
		size:    answer.Record.Size,
		span:    answer.Span,
		reached: answer.Span.Offset + int64(len(answer.First)),
		at:      now,
	}
	answer.Rest = &watchedBody{Body: answer.Rest, all: ts, who: who, transfer: t}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	unfinished, _ := ts.unfinished.Peek(who)
	if len(unfinished) == maxUnfinished {
		unfinished = slices.Delete(unfinished, 0, 1)
	}
	ts.unfinished.Add(who, append(unfinished, t))
}

// A watchedBody keeps its transfer up to date.
type watchedBody struct {
	api.Body
	all      *transfers
	who      downloader
	transfer *transfer
}

func (b *watchedBody) Next() ([]byte, error) {
	piece, err := b.Body.Next()
	b.all.mu.Lock()
	defer b.all.mu.Unlock()
	b.transfer.reached += int64(len(piece))
	b.transfer.at = time.Now()
	unfinished, _ := b.all.unfinished.Get(b.who) // which also keeps a long transfer from being forgotten
	if err != io.EOF {
		return piece, err
	}
	unfinished = slices.DeleteFunc(unfinished, func(t *transfer) bool { return t == b.transfer })
	if len(unfinished) == 0 {
		b.all.unfinished.Remove(b.who)
	} else {
		b.all.unfinished.Add(b.who, unfinished)
	}
	return piece, err
}
