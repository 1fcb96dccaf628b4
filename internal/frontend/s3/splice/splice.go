// Package splice keeps S3 tools from making one file of two versions.
//
// Stock tools ask for an object's size and then for its parts, and ask again for whatever is broken off. Many never check that
// all of it is of one version, though a publish changes the answer, and so does a cut that begins or heals. So the box checks for them:
// a reader that has asked for the size, by a HEAD or in a listing, has a version in hand from its first request until the box has sent the last byte.
// Meanwhile it is refused whatever would go on with that in another version.
//
// Such a request can't always be told from a new read, which is owed an answer. So the rules (history.go) take in only what tools do.
package splice

import (
	"hash/maphash"
	"io"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxReaders are remembered, in about five megabytes at most.
	maxReaders = 1024
	// healWait is how long a tool is told to try again, in case its own version comes back in reach. Some would do that until they had been
	// forgotten, so after it they get what the condition that they left out would have given them.
	healWait = 20 * time.Second
)

// A Client is whoever comes from one address with one key, or with none.
type Client struct {
	Address string
	Key     string
}

// A Reader is a client of one name.
type Reader struct {
	Client
	Name object.Name
	// Agent is the request's User-Agent. It parts no history, since a tool may ask for the size by one library and for the bytes by another.
	Agent string
}

// program stands for the product that a reader's Agent begins with. The rest may differ between one tool's requests.
func (who Reader) program() uint64 {
	product, _, _ := strings.Cut(who.Agent, " ")
	return maphash.String(endSeed, product)
}

// A lister is a client of one bucket.
type lister struct {
	Client
	bucket string
}

// A Guard is one box's memory of its readers.
type Guard struct {
	// began is when that memory begins. If restarted is set, the box had run before then.
	began     time.Time
	restarted bool

	mu      sync.Mutex // also guards every history and transfer
	readers *lru.LRU[Reader, *history]
	listers *lru.LRU[lister, time.Time]
}

// New makes a Guard, for a box that has just started, for the first time or again.
func New(restarted bool) *Guard {
	readers, _ := lru.NewLRU[Reader, *history](maxReaders, nil) // which fails only for a size of zero
	listers, _ := lru.NewLRU[lister, time.Time](maxReaders, nil)
	return &Guard{began: time.Now(), restarted: restarted, readers: readers, listers: listers}
}

// update calls a function with a reader's history, and keeps that only if something is in it.
func (g *Guard) update(who Reader, change func(*history)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	who.Agent = ""
	h, known := g.readers.Get(who)
	if !known {
		h = new(history)
	}
	h.listed, _ = g.listers.Get(lister{who.Client, who.Name.Bucket()})
	change(h)
	if h.isEmpty() {
		g.readers.Remove(who)
	} else if !known {
		g.readers.Add(who, h)
	}
}

func sightingOf(who Reader, answer *api.Answer) sighting {
	return sighting{version: answer.Record.Version, size: answer.Record.Size, stale: answer.Stale, program: who.program(), at: time.Now()}
}

// Sized notes the answer to a HEAD.
func (g *Guard) Sized(who Reader, answer *api.Answer) {
	s := sightingOf(who, answer)
	if s.size <= object.ChunkBytes {
		s = sighting{} // it comes in one piece
	}
	g.update(who, func(h *history) { h.noteSize(s) })
}

// Listed notes a listing, which is as good as a HEAD of every name in it.
func (g *Guard) Listed(who Client, bucket string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.listers.Add(lister{who, strings.Clone(bucket)}, time.Now()) // or it would keep the request's whole path
}

// Admit refuses the answer to a GET with no condition, if the reader would join it to bytes of another version. asked is the Range header.
func (g *Guard) Admit(who Reader, asked string, answer *api.Answer) (err error) {
	next := sightingOf(who, answer)
	span := next.spanOf(asked)
	g.update(who, func(h *history) {
		before, isSpliced := h.splicedBy(asked, next)
		switch {
		case isSpliced:
			err = refusal(next.at.Sub(before.at))
			if object.AsRefusal(err).Reason == object.ConditionFailed {
				h.allowRepeats() // no tool goes on after that
			}
		case mayBeLaterPart(span) && !h.hasPlanned(asked, next) && g.mayHaveForgotten(answer):
			err = refusal(next.at.Sub(g.began))
		case next.mayBePart(span):
			h.notePart(next, span)
		}
	})
	return err
}

// mayHaveForgotten reports whether a download may have begun with another version than an answer's, just before the box restarted.
func (g *Guard) mayHaveForgotten(answer *api.Answer) bool {
	mayHaveAnother := answer.Record.Previous != 0 || answer.Stale || answer.Record.Origin != nil // which may have made way
	return g.restarted && time.Since(g.began) <= shortPause && mayHaveAnother
}

func refusal(sinceLastBytes time.Duration) error {
	reason := object.NotNow
	if sinceLastBytes > healWait {
		reason = object.ConditionFailed
	}
	return object.Refuse(reason, "a download from this address may have begun with another version than this box can now give; begin it again in a minute, or send If-Match")
}

// Watch remembers an answer until all of it has been sent. One that comes in a single piece is not broken off by anything here.
func (g *Guard) Watch(who Reader, answer *api.Answer) {
	t := &transfer{sighting: sightingOf(who, answer), span: answer.Span, reached: answer.Span.Offset + int64(len(answer.First))}
	if answer.Rest == nil {
		g.update(who, func(h *history) { h.noteSent(t) })
		return
	}
	answer.Rest = &watchedBody{Body: answer.Rest, guard: g, who: who, transfer: t}
	g.update(who, func(h *history) { h.noteTransfer(t) })
}

// A watchedBody keeps its transfer up to date.
type watchedBody struct {
	api.Body
	guard    *Guard
	who      Reader
	transfer *transfer
}

func (b *watchedBody) Next() ([]byte, error) {
	piece, err := b.Body.Next()
	b.guard.update(b.who, func(h *history) {
		h.noteProgress(b.transfer, len(piece), time.Now())
		if err == io.EOF {
			h.noteSent(b.transfer)
		}
	})
	return piece, err
}

// Close marks the transfer as broken off. One that was finished has been forgotten by now.
func (b *watchedBody) Close() {
	b.guard.update(b.who, func(*history) { b.transfer.isBroken = true })
	b.Body.Close()
}
