// Package scent is the gossip by which neighbouring sites learn what each other hold and read.
//
// A site speaks through one gateway. Up to twice a second each box hands its news to the gateway, which half as often sends
// all of it in one message to each site nearby. That site's gateway passes each item on to the box that leads its piece.
// So a box sends and hears about one message a tick, and a site a few dozen, however large the network.
//
// All of it is a hint: news may be lost, late or false, and a box that is asked in vain is forgotten.
package scent

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/barge"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// tick is how often news moves one step. A train takes far longer to reach the next station.
	tick = 500 * time.Millisecond
	// speakGap has a busy gateway speak at every second tick, since each time it wakes a few dozen others.
	speakGap = tick * 3 / 2
	// nearSites are told, and asked to tell in return. Beyond them a floor copy is usually as near.
	nearSites = 24
	// maxSubscribers allows for a hub, which is near to more sites than are near to it.
	maxSubscribers = 4 * nearSites
	// matesPerTick keeps a stadium's gateway from doing more for its site-mates than for other sites. They get
	// larger messages, later: in a site of 150, up to two seconds after the gateway did.
	matesPerTick = 2 * nearSites
	// accountLife is how long a box's or a site's account is counted after it was last heard.
	accountLife = 10 * time.Second
	// maxItems bounds what waits for any one box. More are dropped.
	maxItems = 8192
)

// A Listener hears the news. Its methods may look things up, but not wait.
type Listener interface {
	// Heard says that a site has been reading a version's start, which this box leads.
	Heard(object.Version, roster.Site)
	// Redeemed says that a site-mate has read chunks that it took ahead, of a piece that this box leads.
	Redeemed(object.Piece, object.ChunkSet)
	// Pool gives the sum of the neighbourhood's accounts.
	Pool(placement.Account)
}

// Scent is one box's part in the gossip, and what it has heard.
type Scent struct {
	net       peer.Network
	self      roster.Member
	roster    func() *roster.Roster
	listener  Listener
	wake      chan struct{}
	directory directory
	ownSite   atomic.Pointer[ownSite]

	mu barge.Mutex
	// outgoing is this box's news, and at a gateway its site-mates' too. account is this box's, if it has not been sent.
	outgoing map[object.Piece]item
	account  *placement.Account
	steps    pace
	// The rest is for a gateway.
	speeches    pace
	passOn      map[roster.Box]*message
	untold      []roster.Box     // those in passOn, longest waiting first
	accounts    map[string]dated // of site-mates, by "/" and name, and of other sites
	subscribers map[roster.Site]time.Time
	spoke       time.Time
}

type dated struct {
	placement.Account
	at time.Time
}

// New makes a box's Scent. It needs Listen before the network runs.
func New(net peer.Network, members func() *roster.Roster) *Scent {
	s := &Scent{
		net: net, self: net.Self(), roster: members, wake: make(chan struct{}, 1), outgoing: map[object.Piece]item{},
		passOn: map[roster.Box]*message{}, accounts: map[string]dated{}, subscribers: map[roster.Site]time.Time{},
	}
	net.Handle(peer.KindGossip, s.receive)
	return s
}

// Listen says who hears the news.
func (s *Scent) Listen(l Listener) { s.listener = l }

// Holds tells of what this box now holds of a piece, which may be nothing.
func (s *Scent) Holds(p object.Piece, lead object.LeadKey, held object.ChunkSet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addLocked(item{piece: p, lead: lead, held: held, holds: true})
}

// Reads tells that this site has been reading a version's start.
func (s *Scent) Reads(rec object.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addLocked(item{piece: rec.PieceOf(0), lead: rec.Name.LeadKey(0), reads: true})
}

// Redeems tells a piece's lead that this box has read chunks that it took ahead.
func (s *Scent) Redeems(p object.Piece, lead object.LeadKey, chunks object.ChunkSet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addLocked(item{piece: p, lead: lead, redeemed: chunks})
}

// Account tells of this box's account, after so many more reads.
func (s *Scent) Account(a placement.Account, reads int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.account = &a
	s.steps.reads += reads
	s.speeches.reads += reads
	s.wakeUp()
}

func (s *Scent) addLocked(it item) {
	old, known := s.outgoing[it.piece]
	if !it.holds {
		it.holds = old.holds
		it.held = old.held
	}
	it.reads = it.reads || old.reads
	it.redeemed |= old.redeemed
	if known || len(s.outgoing) < maxItems {
		s.outgoing[it.piece] = it
	}
	s.wakeUp()
}

func (s *Scent) wakeUp() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Run sends news until ctx ends. A box with no news sleeps.
func (s *Scent) Run(ctx context.Context) {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		if !sleep.For(ctx, tick*3/4+rand.N(tick/2)) {
			return
		}
		s.flush()
	}
}
