// Package scent spreads news of what each site holds and has begun to want.
//
// News fades with distance. The other sites are ranked by round trip into rings, each twice
// the size of the last and told half as often, so a box's messages grow with the logarithm
// of the sites that it reaches. Near rings hear of copies, which sends a miss to the nearest
// one. All rings hear of demand, which lets a site fetch before its own readers ask.
//
// A batch crosses to a site once. Whichever box gets it passes each item to the box that leads
// it. In a small site the other boxes overhear, so that they can fetch without asking the lead.
package scent

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// tick is how often the nearest ring is told. A train takes far longer to reach the next station.
	tick  = 500 * time.Millisecond
	rings = placement.Rings
	// maxItems in a batch, and waiting for any ring or site-mate. More are dropped: news is a hint.
	maxItems = 8192
	// burstSites are told at once. Then the box pauses, so that no read waits behind a hundred writes.
	burstSites = 8
	// maxBatches in one message.
	maxBatches = 4096
	// maxCloseKnitBoxes bounds the messages that a box sends inside its site at each tick.
	maxCloseKnitBoxes = 32
)

// A Catalog is what scent needs of the ledger.
type Catalog interface {
	Roster() *roster.Roster
	Lookup(object.Version) (object.Record, bool)
}

// Uplinks is where a box keeps the speed of its site's uplink, and of others'.
type Uplinks interface {
	WireTime(bytes int) time.Duration
	Told(site roster.Site, chunkTime time.Duration)
}

// A Want is news that a site's readers have begun to start from a piece that this box leads.
type Want struct {
	Record object.Record
	Piece  int
	Site   roster.Site
}

// Scent is one box's part in spreading news, and what it has heard.
type Scent struct {
	net     peer.Network
	catalog Catalog
	uplinks Uplinks
	onWant  func(Want)
	wake    chan struct{}
	// Who holds the pieces that this box leads; any other pieces; and, of its site-mates, any at all.
	// They are bounded apart, so that the last two can't crowd out the first.
	led, overheard, inSite trail

	mu         sync.Mutex
	outgoing   [rings]map[object.Piece]item
	asked      map[roster.Site]int // the ring in which each site has put this one
	passOn     map[roster.Box]*parcel
	purse      int // bytes that news may yet take on uplinks
	strained   bool
	books      placement.Books
	heardBooks map[roster.Box]heardBooks
	forAll     parcel // for every site-mate to overhear
}

// A parcel is the batches that wait for one site-mate.
type parcel struct {
	body           []byte
	batches, items int
}

func (p *parcel) add(b batch) {
	if p.batches < maxBatches/2 && p.items < maxItems && len(b.items) > 0 {
		p.body, p.batches, p.items = b.append(p.body), p.batches+1, p.items+len(b.items)
	}
}

// closeKnit reports whether the site is small enough for every box to hear all the news of copies.
func (s *Scent) closeKnit(members *roster.Roster) bool {
	return len(members.In(s.net.Self().Site)) <= maxCloseKnitBoxes
}

// New makes a box's Scent.
func New(net peer.Network, catalog Catalog, uplinks Uplinks) *Scent {
	s := &Scent{
		net: net, catalog: catalog, uplinks: uplinks, purse: purseBytes, onWant: func(Want) {}, wake: make(chan struct{}, 1),
		asked: map[roster.Site]int{}, passOn: map[roster.Box]*parcel{}, heardBooks: map[roster.Box]heardBooks{},
	}
	net.Handle(peer.KindScent, s.receive)
	return s
}

// OnWant sets the hook that hears of demand elsewhere. Call it before Run. It must not block.
func (s *Scent) OnWant(hook func(Want)) { s.onWant = hook }

// Announce tells of what this box now holds of a piece, and whether its site has just begun to want it.
func (s *Scent) Announce(p object.Piece, lead object.LeadKey, held object.ChunkSet, wanted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closeKnit(s.catalog.Roster()) {
		own := item{piece: p, held: held}
		if wanted && held == 0 {
			own.held = flagHeld // it is on its way
		}
		s.forAll.add(batch{origin: s.net.Self().Box, ring: ringOverheard, items: []item{own}})
	}
	for ring := range rings {
		if ring >= placement.CopyRings && !wanted {
			break
		}
		if s.outgoing[ring] == nil {
			s.outgoing[ring] = map[object.Piece]item{}
		}
		if news := s.outgoing[ring]; len(news) < maxItems {
			news[p] = item{p, lead, held, wanted || news[p].wanted}
		}
	}
	s.rouse()
}

// Hasten tells site-mates the news now, because one of them has shown that it lacks it.
func (s *Scent) Hasten() {
	s.mu.Lock()
	forAll := s.forAll
	s.forAll = parcel{}
	s.mu.Unlock()
	s.tellMates(s.catalog.Roster(), forAll.body, nil)
}

func (s *Scent) rouse() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Run sends news until ctx ends. A box with no news sleeps.
func (s *Scent) Run(ctx context.Context) {
	// Boxes that start together must not all tell their largest ring at the same moment.
	for n := rand.UintN(1 << rings); ; n++ {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(s.pace() - tick/4 + rand.N(tick/2)):
		case <-ctx.Done():
			return
		}
		s.flush(min(rings-1, bits.TrailingZeros(n)))
	}
}

// flush sends the news for site-mates, and for the rings up to due.
func (s *Scent) flush(due int) {
	var news [rings][]item
	neighbours := s.net.Neighbours()
	ringOf := make([]int, len(neighbours))

	s.mu.Lock()
	if s.purse < 0 {
		clear(s.outgoing[placement.CopyRings:])
	}
	for ring, waiting := range s.outgoing {
		if ring > due {
			if len(waiting) > 0 {
				s.rouse()
			}
			continue
		}
		for _, it := range waiting {
			news[ring] = append(news[ring], it)
		}
		s.outgoing[ring] = nil
	}
	for rank, n := range neighbours {
		// Nearness isn't mutual: an outlying site needs news from sites that have many nearer neighbours.
		ringOf[rank] = placement.Ring(rank)
		if asked, ok := s.asked[n.Site]; ok {
			ringOf[rank] = min(ringOf[rank], asked)
		}
	}
	parcels, forAll, books := s.passOn, s.forAll, s.books
	s.passOn, s.forAll = map[roster.Box]*parcel{}, parcel{}
	s.mu.Unlock()

	members, chunkTime := s.catalog.Roster(), s.uplinks.WireTime(object.ChunkBytes)
	s.tellMates(members, forAll.body, parcels)
	for rank, n := range neighbours {
		ring := ringOf[rank]
		if ring > due || len(news[ring]) == 0 {
			continue
		}
		if to, ok := s.partner(members.In(n.Site), ring); ok {
			b := batch{origin: s.net.Self().Box, ring: placement.Ring(rank), books: books, chunkTime: chunkTime, items: news[ring]}
			body := b.append(nil)
			s.net.Send(to, peer.Message{Kind: peer.KindScent, Body: body})
			s.pay(-len(body) - envelopeBytes)
			if rank%burstSites == burstSites-1 {
				time.Sleep(time.Millisecond)
			}
		}
	}
}

// tellMates sends each site-mate what is for all of them, and its own parcel.
func (s *Scent) tellMates(members *roster.Roster, forAll []byte, parcels map[roster.Box]*parcel) {
	for _, mate := range members.In(s.net.Self().Site) {
		body := forAll
		if p := parcels[mate.Box]; p != nil {
			body = append(p.body, forAll...)
		}
		if len(body) > 0 && mate.Box != s.net.Self().Box {
			s.net.Send(mate.Box, peer.Message{Kind: peer.KindScent, Body: body})
		}
	}
}

// partner picks the box to take a batch for its site: a different one each time, so that a
// paused box costs only a share of the news. Far sites aren't worth a new connection.
func (s *Scent) partner(site []roster.Member, ring int) (box roster.Box, ok bool) {
	start := rand.IntN(len(site) + 1)
	for i := range site {
		candidate := site[(start+i)%len(site)].Box
		link := s.net.Link(candidate)
		if link.Warm && !link.Suspect {
			return candidate, true
		}
		if !link.Suspect && ring < placement.CopyRings {
			box, ok = candidate, true
		}
	}
	return box, ok
}
