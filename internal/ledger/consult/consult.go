// Package consult lets a box that is catching up learn whether what it lacks bears on one name. Most of it bears on none
// that the box's readers want, and they need not wait for it. Nor need the readers of a name that has changed, if the box is lent its record.
//
// The question goes up the ledger's tree, over connections that are open anyway, to the first trusted box that is up to date.
// That signs its answer, with the asker's nonce. So a stolen box on the way can lose a question, and no more.
package consult

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"sync"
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
	// Here is this box's place in the ledger.
	Here func() catalog.Place
	// Lend makes a loan to a box that is at some place, or returns nil.
	Lend func(object.Name, catalog.Place) *object.Loan
	// NewHosts lists the first host names that a box at some place lacks, of those that were given after a position.
	NewHosts func(catalog.Place, object.Version) []catalog.GivenHost
}

// A Service asks this box's questions, and answers or passes on other boxes'.
type Service struct {
	Config
	own, passedOn chan struct{} // each has an element for each open question
	toAsk         chan object.Name

	mu    sync.Mutex
	names *lru.LRU[object.Name, *subject]
	// givenHosts has the position of each host name that answers have listed, and hostsThrough is the last. Only reads of givenHosts need no lock.
	givenHosts   sync.Map
	hostsThrough object.Version
}

// A subject is a name that a read has lately wanted an opinion on.
type subject struct {
	// due is when to ask next, and asked is when the question that gave the opinion was put.
	due, asked time.Time
	opinion    object.Opinion
	loan       *object.Loan
}

type question struct {
	Name  object.Name `cbor:"1,keyasint"`
	Nonce string      `cbor:"2,keyasint"`
	Hops  uint        `cbor:"3,keyasint,omitempty"`
	// From is the asker's place.
	From catalog.Place `cbor:"4,keyasint,omitzero"`
	// HostsAfter is the position of the last host name that the asker has been told of.
	HostsAfter object.Version `cbor:"5,keyasint,omitempty"`
}

type answer struct {
	Digest Digest `cbor:"1,keyasint"`
	Seal   []byte `cbor:"2,keyasint"`
	// Loan is an encoded object.Loan, if there is one. It has a seal of its own.
	Loan     []byte `cbor:"3,keyasint,omitempty"`
	LoanSeal []byte `cbor:"4,keyasint,omitempty"`
	// Hosts are host names that the asker lacks. They too have their own seal.
	Hosts     []catalog.GivenHost `cbor:"5,keyasint,omitempty"`
	HostsSeal []byte              `cbor:"6,keyasint,omitempty"`
}

func statement(q question, d Digest) []byte { return wire.Encode([]any{"opinion", q.Name, q.Nonce, d}) }

func loanStatement(q question, loan []byte) []byte {
	return wire.Encode([]any{"loan", q.Name, q.Nonce, q.From, loan})
}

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

// Loan is what came with the present Opinion on a name, or nil. Do not modify it.
func (s *Service) Loan(name object.Name) *object.Loan {
	s.mu.Lock()
	defer s.mu.Unlock()
	about, known := s.names.Peek(name)
	if !known || time.Since(about.asked) > opinionLife {
		return nil
	}
	return about.loan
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
	q := question{Name: name, Nonce: rand.Text(), From: s.Here(), HostsAfter: s.lastHostGiven()}
	a, err := s.askParent(ctx, q)
	if err != nil || !s.Signer.Verify(statement(q, a.Digest), a.Seal) {
		return
	}
	s.noteHosts(q, a) // before any read can go by the opinion
	opinion := object.Changed
	if a.Digest == s.Digest(name) {
		opinion = object.Unchanged
	}
	loan := s.loanIn(q, a)
	s.mu.Lock()
	defer s.mu.Unlock()
	about, known := s.names.Peek(name)
	if known && asked.After(about.asked) {
		about.asked = asked
		about.opinion = opinion
		about.loan = loan
	}
}

// loanIn is the loan that a trusted box has sealed in an answer, or nil.
func (s *Service) loanIn(q question, a answer) *object.Loan {
	if a.Loan == nil || !s.Signer.Verify(loanStatement(q, a.Loan), a.LoanSeal) {
		return nil
	}
	loan, err := wire.Decode[object.Loan](a.Loan)
	if err != nil {
		return nil
	}
	return &loan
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
	if err := object.CheckStoredName(q.Name); err != nil {
		return answer{}, err
	}
	if s.IsCurrent() {
		return s.vouch(q)
	}
	if !takePlace(s.passedOn) {
		return answer{}, peer.ErrBusy
	}
	defer leavePlace(s.passedOn, time.Now())
	return s.askParent(ctx, q)
}

// vouch answers from this box's own catalogue.
func (s *Service) vouch(q question) (a answer, err error) {
	a.Digest = s.Digest(q.Name)
	a.Seal, err = s.Signer.Sign(statement(q, a.Digest))
	if err != nil {
		return answer{}, err
	}
	a.Hosts = s.NewHosts(q.From, q.HostsAfter)
	if len(a.Hosts) > 0 {
		a.HostsSeal, err = s.Signer.Sign(hostsStatement(q, a.Hosts))
		if err != nil {
			return answer{}, err
		}
	}
	if loan := s.Lend(q.Name, q.From); loan != nil {
		a.Loan = wire.Encode(loan)
		a.LoanSeal, err = s.Signer.Sign(loanStatement(q, a.Loan))
	}
	return a, err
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
