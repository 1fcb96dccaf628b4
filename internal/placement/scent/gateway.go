package scent

import (
	"context"
	"slices"
	"time"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
)

// flush moves the news on by one step, or leaves it to gather if the budget or the pace has no room.
func (s *Scent) flush() {
	if !s.net.Budget().Allows(budget.Hint, budget.Cost{Messages: 1}) {
		s.wakeUp()
		return
	}
	members := s.roster()
	now := time.Now()
	gateway, ok := s.gateway(members.In(s.self.Site))
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.steps.take(1, now) {
		s.wakeUp()
		return
	}
	own := message{}
	if s.account != nil {
		own.account = *s.account
		s.accounts["/"+string(s.self.Box)] = dated{*s.account, now}
		s.account = nil
	}
	isGateway := !ok || gateway.Box == s.self.Box
	if !isGateway || len(s.outgoing) > 0 && now.Sub(s.spoke) >= speakGap && s.speeches.take(stepsPerSpeech, now) {
		for _, it := range s.outgoing {
			redemption := item{piece: it.piece, lead: it.lead, redeemed: it.redeemed}
			if it.redeemed != 0 && isGateway {
				s.toLeadLocked(members, s.self.Site, redemption)
			} else if it.redeemed != 0 {
				own.add(s.self.Site, redemption)
			}
			it.redeemed = 0
			if it.holds || it.reads {
				own.add(s.self.Site, it)
			}
		}
		clear(s.outgoing)
	} else if len(s.outgoing) > 0 {
		s.wakeUp()
	}

	var site, all placement.Account
	for name, a := range s.accounts {
		if now.Sub(a.at) > accountLife {
			delete(s.accounts, name)
			continue
		}
		all.Add(a.Account, 1)
		if name[0] == '/' {
			site.Add(a.Account, 1)
		}
	}
	if !isGateway {
		own.flags = toGateway
		if own.account.Boxes > 0 || own.items > 0 {
			s.send(gateway.Box, own.encode())
		}
	} else {
		own.account = site
		s.speakLocked(members, own)
		s.poolLocked(members, all)
	}
	s.tellMatesLocked()
}

// tellMatesLocked passes news on to the site-mates that have waited longest for it.
func (s *Scent) tellMatesLocked() {
	due := min(len(s.untold), matesPerTick)
	for _, box := range s.untold[:due] {
		s.send(box, s.passOn[box].encode())
		delete(s.passOn, box)
	}
	s.untold = slices.Delete(s.untold, 0, due)
	if len(s.untold) > 0 {
		s.wakeUp()
	}
}

// speakLocked sends the site's news to the nearest sites, and to any others that count this one
// among their nearest. Nearness isn't mutual: an outlying site needs news from sites that have many
// nearer neighbours.
func (s *Scent) speakLocked(members *roster.Roster, news message) {
	if news.items == 0 {
		return
	}
	s.spoke = time.Now()
	far := news.encode()
	near := append([]byte{subscribes}, far[1:]...)
	audience := make(map[roster.Site][]byte, nearSites+len(s.subscribers))
	for site := range s.subscribers {
		audience[site] = far
	}
	neighbours := s.net.Neighbours()
	for _, n := range neighbours[:min(len(neighbours), nearSites)] {
		audience[n.Site] = near
	}
	for site, body := range audience {
		if to, ok := s.gateway(members.In(site)); ok && members.IsFreeBetween(s.self.Site, site) {
			s.send(to.Box, body)
		}
	}
}

// poolLocked has the sum of the accounts go to the site's boxes that have readers.
func (s *Scent) poolLocked(members *roster.Roster, sum placement.Account) {
	for _, m := range members.In(s.self.Site) {
		if _, active := s.accounts["/"+string(m.Box)]; active {
			s.passOnLocked(m.Box).account = sum
		}
	}
}

func (s *Scent) passOnLocked(box roster.Box) *message {
	if s.passOn[box] == nil {
		s.passOn[box] = new(message)
		s.untold = append(s.untold, box)
	}
	return s.passOn[box]
}

func (s *Scent) send(to roster.Box, body []byte) {
	s.net.Budget().Spend(budget.Hint, budget.Cost{Messages: 1})
	s.net.Send(to, peer.Message{Kind: peer.KindGossip, Body: body})
}

func (s *Scent) receive(_ context.Context, from roster.Member, raw peer.Message) ([]byte, error) {
	m, err := decode(raw.Body)
	if err != nil {
		return nil, err
	}
	if mate := from.Site == s.self.Site; mate && m.flags&toGateway == 0 {
		s.hear(m)
		return nil, nil
	} else if mate {
		s.gather(from.Box, m)
	} else {
		s.distribute(from.Site, m)
	}
	s.net.Budget().Earn(budget.Hint, budget.Cost{Messages: 1}) // a gateway passes on as much as it gets
	s.wakeUp()
	return nil, nil
}

// gather takes a site-mate's news, to be sent on.
func (s *Scent) gather(from roster.Box, m message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.account.Boxes > 0 {
		s.accounts["/"+string(from)] = dated{m.account, time.Now()}
	}
	for _, b := range m.batches {
		for _, it := range b.items {
			s.addLocked(it)
		}
	}
}

// distribute takes another site's news, and sorts it by lead. A site can speak only for itself.
func (s *Scent) distribute(from roster.Site, m message) {
	members := s.roster()
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.flags&subscribes != 0 {
		s.subscribers[from] = time.Now()
		if len(s.subscribers) > maxSubscribers {
			stalest := from
			for other, at := range s.subscribers {
				if at.Before(s.subscribers[stalest]) {
					stalest = other
				}
			}
			delete(s.subscribers, stalest)
		}
	}
	if m.account.Boxes > 0 {
		s.accounts[string(from)] = dated{m.account, time.Now()}
	}
	for _, b := range m.batches {
		for _, it := range b.items {
			it.redeemed = 0
			s.toLeadLocked(members, from, it)
		}
	}
}

// toLeadLocked has a site's news of a piece passed on to the box that leads it here.
func (s *Scent) toLeadLocked(members *roster.Roster, from roster.Site, it item) {
	if lead, ok := s.lead(s.mates(members), it.lead); ok {
		s.passOnLocked(lead.Box).add(from, it)
	}
}

// hear takes what the gateway has passed on.
func (s *Scent) hear(m message) {
	if m.account.Boxes > 0 {
		s.listener.Pool(m.account)
	}
	members := s.roster()
	for _, b := range m.batches {
		if rtt, ok := s.net.RTT(b.site); ok && b.site != s.self.Site && len(members.In(b.site)) > 0 {
			s.directory.note(b.site, rtt, b.items)
		}
		for _, it := range b.items {
			if it.reads {
				s.listener.Heard(it.piece.Version, b.site)
			}
			if it.redeemed != 0 {
				s.listener.Redeemed(it.piece, it.redeemed)
			}
		}
	}
}
