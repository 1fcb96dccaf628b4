// Package consult gets a box that is behind a trusted box's signed excerpt of the catalogue: all
// that one request looks up, at one position. Its readers then need not wait for it to catch up.
//
// A question goes up the ledger's tree, over connections that are open anyway, to the first trusted
// box that is up to date. An answer names no asker, so each box on the way asks once for all below
// it, and a trusted box's work does not grow with the number of boxes that are late.
//
//	consult.go  this box's own excerpts
//	share.go    answers, as they are signed, merged and passed down
//	shown.go    what they have shown to be closed, for requests that get none
//	upgrade.go  what stands in for them beside the build of format 5
package consult

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// MaxLag is how old the signer's own confirmation may be. With excerptLife, it is under the 10 s
	// in which a version must be visible.
	MaxLag = 2500 * time.Millisecond
	// excerptLife is how long after it was signed an excerpt stands for the newest. One that is
	// still wanted is renewed halfway.
	excerptLife = 7 * time.Second
	// patience is how long a topic is wanted before it is asked about.
	patience = 500 * time.Millisecond
	// retryAfter is how long a question that had no answer waits to be put again.
	retryAfter = excerptLife / 4
	// headsKept is how many seconds back the box remembers the furthest position that it knew of.
	// No honest answer is that old, by MaxLag and shareLife.
	headsKept = 6
	// maxTopics are remembered, at about 2 KB each and 20 KB at most.
	maxTopics = 4096
	// maxTerms are remembered. Each is a site's rules at most, and its revoked tokens.
	maxTerms = 128
)

// Config is what a Service needs.
type Config struct {
	Net     peer.Network
	Signer  chain.Signer
	Catalog Catalog
	// Parent is the box that this one follows, if any.
	Parent func() roster.Box
	// IsCurrent reports whether this box is trusted, and had everything no more than MaxLag ago.
	IsCurrent func() bool
}

// A Catalog is this box's own.
type Catalog interface {
	Summary() catalog.Summary
	Excerpt(topic object.Topic, historyID uint64) *object.Excerpt
}

// A Service asks this box's questions, and answers or passes on other boxes'.
type Service struct {
	Config
	sharing
	own, first places
	toAsk      chan errand
	// foreseen is replaced, and never changed. It is nil while the box has no excerpt.
	foreseen atomic.Pointer[[]object.HistorySpan]
	// untold is when the box last asked for a digest, and got one.
	untold atomic.Pointer[time.Time]

	mu     sync.Mutex
	topics *lru.LRU[string, *wanted]
	shown  shown
	// furthest is the highest position of any excerpt in topics, and lastWanted the last call of Excerpt that asked.
	furthest   object.Version
	lastWanted time.Time
	// heads has the furthest position that the box knew of in each of the last seconds, oldest first.
	heads [headsKept + 1]object.Version
}

// A wanted is a topic that a read has lately looked up.
type wanted struct {
	// due is when to ask next.
	due     time.Time
	excerpt *object.Excerpt
}

// An errand is a question that has been given a place.
type errand struct {
	topic object.Topic
	place places
}

// New makes a Service, and registers its handler.
func New(c Config) *Service {
	s := &Service{Config: c, own: make(places, maxQuestions), first: make(places, maxFirst)}
	s.toAsk = make(chan errand, maxQuestions+maxFirst)
	s.topics, _ = lru.NewLRU[string, *wanted](maxTopics, nil) // fails only for a size below one
	s.shown = newShown()
	s.sharing.init()
	wire.Handle(c.Net, peer.KindLedgerExcerpt, s.answer)
	c.Net.Handle(peer.KindLedgerDigest, s.answerDigest)
	return s
}

// Excerpt gives the last about a topic, or nil. It does not block: call it again, and there may
// be one. An excerpt outlasts its Until for as long as it is ahead of the catalogue, so that a box
// which is cut off again does not go back from what it has served.
func (s *Service) Excerpt(topic object.Topic, urgency object.Urgency) *object.Excerpt {
	if urgency == object.AskNever && s.foreseen.Load() == nil || checkTopic(topic) != nil {
		return nil
	}
	key := string(wire.Encode(topic))
	s.mu.Lock()
	defer s.mu.Unlock()
	about, known := s.topics.Get(key)
	if urgency == object.AskNever && !known {
		return nil
	}
	if urgency == object.AskNever {
		return about.excerpt
	}
	now := time.Now()
	s.lastWanted = now
	if !known {
		about = new(wanted)
		s.topics.Add(key, about)
	}
	if now.Sub(about.due) > excerptLife {
		about.due = now
		if urgency == object.AskIfLasts {
			about.due = now.Add(patience)
		}
	}
	place := s.own
	if urgency == object.AskFirst {
		place = s.first
	}
	if !now.Before(about.due) && place.take() {
		about.due = now.Add(excerptLife / 2)
		own, _ := wire.Decode[object.Topic]([]byte(key)) // the request's strings are in a buffer that will be reused
		s.toAsk <- errand{topic: own, place: place}      // it has room for as many as there are places
	}
	return about.excerpt
}

// Foreseen has the history spans of the furthest excerpt that follows this box's history.
func (s *Service) Foreseen() []object.HistorySpan {
	if spans := s.foreseen.Load(); spans != nil {
		return *spans
	}
	return nil
}

// Review is called every second, with the furthest position that a signed head has shown. It
// forgets the excerpts once the catalogue has overtaken them all, and no read wants them.
func (s *Service) Review(head object.Version) {
	position := s.Catalog.Summary().Mark.Position
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(s.heads[:], s.heads[1:])
	s.heads[headsKept] = max(head, position)
	if s.furthest <= position && time.Since(s.lastWanted) > excerptLife && s.topics.Len() > 0 {
		s.topics.Purge()
		s.shown = newShown()
		s.forgetAnswers()
		s.foreseen.Store(nil)
	}
}

// Run asks this box's questions until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for {
		select {
		case e := <-s.toAsk:
			asking.Go(func() { s.ask(ctx, e.topic, e.place) })
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) ask(ctx context.Context, topic object.Topic, place places) {
	began := time.Now()
	defer place.leave(began)
	s.mu.Lock()
	least := s.heads[0]
	s.mu.Unlock()
	own := s.Catalog.Excerpt(topic, 0)
	s.rememberTerms(wire.Encode(own.Terms), topic, false)
	got, err := s.obtain(ctx, question{Topic: topic, HistoryID: s.Catalog.Summary().HistorySpan.ID}, nil)
	// A stolen box may play an old answer back, but not for longer than it can hide every newer head.
	if err != nil || got.excerpt.AsOf < least {
		s.note(topic, nil, began.Add(retryAfter))
		s.checkForOlderBuild(ctx)
		return
	}
	x := *got.excerpt
	x.Until = got.signed.Add(excerptLife)
	x.IsUnchanged = x.ReadsAlike(own)
	x.IsOurs = isInSameHistory(&x, s.Catalog.Summary().Here())
	s.note(topic, &x, got.signed.Add(excerptLife/2))
}

// isInSameHistory reports whether an excerpt is of the ledger that a box at some place follows. In
// another, its numbers would mean other versions. A box that has yet to hear of a recovery can't
// tell which of a client's versions were given up, so that counts as another too.
func isInSameHistory(x *object.Excerpt, here catalog.Place) bool {
	isHere := func(span object.HistorySpan) bool {
		return span.ID == here.HistoryID && (here.Position <= span.Through || span.Through == x.AsOf)
	}
	return object.Epoch(here.Position) == object.Epoch(x.AsOf) && slices.ContainsFunc(x.Spans, isHere)
}

// note records how a question ended. The excerpt may be nil.
func (s *Service) note(topic object.Topic, x *object.Excerpt, due time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	about, known := s.topics.Peek(string(wire.Encode(topic)))
	if !known {
		return
	}
	about.due = due
	if x == nil || about.excerpt != nil && about.excerpt.IsOurs && x.AsOf < about.excerpt.AsOf {
		return
	}
	about.excerpt = x
	if x.IsOurs {
		s.shown.add(x)
	}
	if x.IsOurs && x.AsOf >= s.furthest {
		s.furthest = x.AsOf
		s.foreseen.Store(&x.Spans)
	}
}
