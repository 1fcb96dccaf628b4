package scent

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// receive takes a box's own news from another site, or news that a site-mate has passed on.
func (s *Scent) receive(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	batches, err := parse(m.Body)
	if err != nil {
		return nil, err
	}
	self, members := s.net.Self(), s.catalog.Roster()
	passedOn := from.Site == self.Site
	for _, b := range batches {
		origin, ok := members.Lookup(b.origin)
		if !ok || !passedOn && b.origin != from.Box {
			continue
		}
		if b.chunkTime > 0 {
			s.uplinks.Told(origin.Site, b.chunkTime)
		}
		if b.ring == ringOverheard {
			s.overhear(origin, b.items)
			continue
		}
		rtt, near := s.near(origin.Site)
		forMates := map[roster.Box][]item{}
		for _, it := range b.items {
			if !passedOn {
				if lead := Lead(s.net, members, it.lead); lead != self.Box {
					forMates[lead] = append(forMates[lead], it)
					continue
				}
			}
			if near || it.held == 0 {
				s.led.note(origin.Box, rtt, it)
			}
			if !it.wanted {
				continue
			}
			if rec, ok := s.catalog.Lookup(it.piece.Version); ok && it.piece.Index < rec.Pieces() {
				s.onWant(Want{rec, it.piece.Index, origin.Site})
			}
		}
		forAll := near && !passedOn && s.closeKnit(members) && len(members.In(self.Site)) > 1
		if forAll {
			s.overhear(origin, b.items)
		}
		s.pack(origin, b, forMates, forAll)
	}
	return nil, nil
}

// near reports whether a site is in the copy rings. One beyond them never says that a copy has gone.
func (s *Scent) near(site roster.Site) (time.Duration, bool) {
	neighbours := s.net.Neighbours()
	rtt, ok := s.net.RTT(site)
	return rtt, ok && len(neighbours) > 0 && rtt <= neighbours[min(len(neighbours), placement.CopySites)-1].RTT
}

func (s *Scent) overhear(origin roster.Member, items []item) {
	t := &s.overheard
	if origin.Site == s.net.Self().Site {
		t = &s.inSite
	}
	rtt, _ := s.net.RTT(origin.Site)
	t.note(origin.Box, rtt, items...)
}

// pack adds a batch's items to the parcels that go to site-mates at the next tick.
func (s *Scent) pack(origin roster.Member, b batch, forMates map[roster.Box][]item, forAll bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked[origin.Site] = b.ring
	if _, known := s.heardBooks[b.origin]; known || len(s.heardBooks) < maxHeardBooks {
		s.heardBooks[b.origin] = heardBooks{b.books, time.Now()}
	}
	for mate, items := range forMates {
		if s.passOn[mate] == nil {
			s.passOn[mate] = new(parcel)
		}
		s.passOn[mate].add(batch{b.origin, b.ring, b.books, b.chunkTime, items})
	}
	if forAll {
		s.forAll.add(batch{origin: b.origin, ring: ringOverheard, chunkTime: b.chunkTime, items: b.items})
	}
	if forAll || len(forMates) > 0 {
		s.rouse()
	}
}

// leadsTried is how many site-mates a box will ask before it fetches for itself.
const leadsTried = 2

// Leads lists, in order, the boxes that fetch and keep a piece for this box's site. It
// passes over suspects, and ends with this box, which can always lead for itself.
func Leads(net peer.Network, members *roster.Roster, key object.LeadKey) []roster.Member {
	self := net.Self()
	leads := make([]roster.Member, 0, leadsTried+1)
	for _, m := range roster.Pick(members.In(self.Site), uint64(key), 2*leadsTried) {
		if m.Box == self.Box || len(leads) == leadsTried {
			break
		}
		if !net.Link(m.Box).Suspect {
			leads = append(leads, m)
		}
	}
	return append(leads, self)
}

// Lead is the first of Leads. It is asked for every item of news, so as a rule it allocates nothing.
func Lead(net peer.Network, members *roster.Roster, key object.LeadKey) roster.Box {
	self := net.Self()
	best, highest := self.Box, uint64(0)
	mates := members.In(self.Site)
	for i := range mates {
		if score := roster.Score(mates[i].Box, uint64(key)); score > highest {
			best, highest = mates[i].Box, score
		}
	}
	if best == self.Box || !net.Link(best).Suspect {
		return best
	}
	return Leads(net, members, key)[0].Box
}
