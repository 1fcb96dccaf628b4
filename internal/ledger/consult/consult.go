// Package consult lets a box that is catching up learn whether what it lacks bears on one name. Most of it bears on none
// that the box's readers want, and they need not wait for it.
//
// The question goes up the ledger's tree, over connections that are open anyway, to the first trusted box that is up to date.
// That signs a digest of its answer, with the asker's nonce. So a stolen box on the way can lose a question, and no more.
package consult

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// MaxLag is how old the signer's own confirmation may be. With opinionLife, it is under the 10 s in which a version must be visible.
	MaxLag = 2500 * time.Millisecond
	// opinionLife is how long after its question an answer is gone by. One that is still wanted is renewed halfway.
	opinionLife = 7 * time.Second
	// patience is how long a name is wanted before it is asked about. A box usually catches up sooner.
	patience = 500 * time.Millisecond
	// maxQuestions bounds a box's own questions that are open, and apart from them those that it passes on. Each keeps
	// its place for questionGap at least. So a trusted box is asked at most 128 times a second by each child, however many are below.
	maxQuestions = 16
	questionGap  = 250 * time.Millisecond
	// maxHops is over the tree's depth. With no leader, parents may form a circle.
	maxHops = 8
	// maxNames is more than a box can ask about in opinionLife.
	maxNames = 1024
)

// A Digest stands for all that a catalogue says about reads of one name.
type Digest [sha256.Size]byte

// Config is what a Service needs.
type Config struct {
	Net    peer.Network
	Signer chain.Signer
	// Parent is the box that this one follows, if any.
	Parent func() roster.Box
	// IsCurrent reports whether this box is trusted, and had everything no more than MaxLag ago.
	IsCurrent func() bool
	Digest    func(object.Name) Digest
}

// A Service asks this box's questions, and answers or passes on other boxes'.
type Service struct {
	Config
	own, passedOn chan struct{} // each has an element for each open question
	toAsk         chan object.Name

	mu    sync.Mutex
	names *lru.LRU[object.Name, *subject]
}

// A subject is a name that a read has lately wanted an opinion on.
type subject struct {
	// due is when to ask next, and asked is when the question that gave the opinion was put.
	due, asked time.Time
	opinion    object.Opinion
}

type question struct {
	Name  object.Name `cbor:"1,keyasint"`
	Nonce string      `cbor:"2,keyasint"`
	Hops  uint        `cbor:"3,keyasint,omitempty"`
}

type answer struct {
	Digest Digest `cbor:"1,keyasint"`
	Seal   []byte `cbor:"2,keyasint"`
}

func claim(q question, d Digest) []byte { return wire.Encode([]any{"opinion", q.Name, q.Nonce, d}) }

// New makes a Service, and registers its handler.
func New(c Config) *Service {
	names, _ := lru.NewLRU[object.Name, *subject](maxNames, nil) // fails only for a size below one
	s := &Service{
		Config:   c,
		own:      make(chan struct{}, maxQuestions),
		passedOn: make(chan struct{}, maxQuestions),
		toAsk:    make(chan object.Name, maxQuestions),
		names:    names,
	}
	wire.Handle(c.Net, peer.KindLedgerConsult, s.answer)
	return s
}

// Opinion is what a trusted box has lately said of a name. It does not block: call it again, and there may be one.
func (s *Service) Opinion(name object.Name) object.Opinion {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	about, known := s.names.Get(name)
	if !known || now.Sub(about.due) > opinionLife {
		about = &subject{due: now.Add(patience)}
		s.names.Add(name, about)
	}
	if !now.Before(about.due) && takePlace(s.own) {
		about.due = now.Add(opinionLife / 2)
		s.toAsk <- name // it has room for as many as there are places
	}
	if now.Sub(about.asked) > opinionLife {
		return object.NoOpinion
	}
	return about.opinion
}

// Run asks this box's questions until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for {
		select {
		case name := <-s.toAsk:
			asking.Go(func() { s.ask(ctx, name) })
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) ask(ctx context.Context, name object.Name) {
	asked := time.Now()
	defer leavePlace(s.own, asked)
	q := question{Name: name, Nonce: rand.Text()}
	a, err := s.askParent(ctx, q)
	if err != nil || !s.Signer.Verify(claim(q, a.Digest), a.Seal) {
		return
	}
	opinion := object.Changed
	if a.Digest == s.Digest(name) {
		opinion = object.Unchanged
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	about, known := s.names.Peek(name)
	if known && asked.After(about.asked) {
		about.asked = asked
		about.opinion = opinion
	}
}

func (s *Service) askParent(ctx context.Context, q question) (answer, error) {
	parent := s.Parent()
	if parent == "" || q.Hops >= maxHops {
		return answer{}, object.Refuse(object.NotNow, "no trusted box that is up to date is above this one")
	}
	q.Hops++
	ctx, cancel := context.WithTimeout(ctx, opinionLife)
	defer cancel()
	return wire.Ask[answer](ctx, s.Net, parent, peer.KindLedgerConsult, peer.Urgent, q)
}

func (s *Service) answer(ctx context.Context, _ roster.Member, q question) (answer, error) {
	if _, err := object.ParseName(string(q.Name)); err != nil {
		return answer{}, err
	}
	if s.IsCurrent() {
		digest := s.Digest(q.Name)
		seal, err := s.Signer.Sign(claim(q, digest))
		return answer{Digest: digest, Seal: seal}, err
	}
	if !takePlace(s.passedOn) {
		return answer{}, peer.ErrBusy
	}
	defer leavePlace(s.passedOn, time.Now())
	return s.askParent(ctx, q)
}

func takePlace(places chan<- struct{}) bool {
	select {
	case places <- struct{}{}:
		return true
	default:
		return false
	}
}

// leavePlace frees a place that was taken at some time, but no sooner than questionGap after it.
func leavePlace(places <-chan struct{}, taken time.Time) {
	time.AfterFunc(questionGap-time.Since(taken), func() { <-places })
}
