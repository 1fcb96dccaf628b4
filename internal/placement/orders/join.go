package orders

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// callTimeout allows for a cold connection to the farthest site.
	callTimeout = time.Second
	// maxAsked bounds the calls of one search for a parent, and triedPerLevel those to one box's referrals.
	maxAsked      = 32
	triedPerLevel = 3
	// maxFailures is where the wait between searches stops doubling.
	maxFailures = 5
)

// startCalls has each order that is due renewed, or placed. A search for a parent waits for room
// in the budget: boxes that are late lose their parents, and many then search at once.
func (o *StandingOrders) startCalls(ctx context.Context, calls *sync.WaitGroup) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.unplaced {
		isRenewal := r.parent() != "" && !o.net.Link(r.parent()).Unfit()
		if !isRenewal && !o.net.Budget().Take(budget.Hint, searchCost()) {
			r.isCalling = false
			r.callAt = 0 // at the next review
			continue
		}
		s := &search{
			StandingOrders: o,
			order:          r,
			request:        request{Series: r.id, Speed: uint64(o.speed), Below: r.sitesBelow()},
			asked:          map[roster.Box]bool{},
			parent:         r.parent(),
			above:          r.above,
			size:           r.series.size,
		}
		s.request.PeriodMs = uint32(r.series.renewalPeriod().Milliseconds())
		for box := range r.shunned {
			s.asked[box] = true
		}
		s.isClimbing = s.parent != "" && placement.IsWider(o.speed, r.joinedSpeed)
		if s.isClimbing {
			s.parent = ""
			s.above = slices.Clone(r.path[max(0, len(r.path)-triedPerLevel):])
		}
		calls.Go(func() { s.settle(s.run(ctx)) })
	}
	o.unplaced = nil
}

// searchCost is a usual search's calls and their answers: to a registrar, and down the tree.
func searchCost() budget.Cost { return budget.Cost{Messages: 6} }

// A search finds an order a parent, or confirms the one that it has. It runs without the lock.
type search struct {
	*StandingOrders
	order   *standingOrder
	request request
	parent  roster.Box
	above   []roster.Box
	size    int64
	// isClimbing is set if the uplink has proved wider than when the box joined, so that it may belong higher in the tree.
	isClimbing bool
	// asked has the boxes that have been asked already, or are shunned.
	asked map[roster.Box]bool
}

// run returns the path above this box, or nil if nobody took the order.
func (s *search) run(ctx context.Context) []roster.Box {
	// One box brings the series into the site, and the others order from that one.
	for lead := s.siteLead(); lead != s.self.Box && len(s.asked) < maxAsked; lead = s.siteLead() {
		if path := s.renewInSite(ctx, lead); path != nil {
			return path
		}
		if path := s.descend(ctx, lead); path != nil {
			return path
		}
	}
	for _, box := range slices.Concat([]roster.Box{s.parent}, s.above) {
		if m, ok := s.ledger.Roster().Lookup(box); ok && m.Site != s.self.Site && !s.net.Link(box).Unfit() {
			if path := s.descend(ctx, box); path != nil {
				return path
			}
		}
	}
	registrars := placement.Registrars(s.ledger.Roster().Sites(), s.self.Site, s.order.id.Key(), s.rtt)
	for i, site := range registrars {
		if path := s.tryEach(ctx, s.introductions(ctx, site, len(registrars)-1-i)); path != nil {
			return path
		}
	}
	return s.descend(ctx, s.order.root.Box)
}

func (s *search) siteLead() roster.Box {
	if root := s.order.root; root.Site == s.self.Site && !s.asked[root.Box] {
		return root.Box
	} else if root.Site == s.self.Site {
		return s.self.Box
	}
	lead, ok := s.leadIn(s.self.Site, object.LeadKey(s.order.id.Key()), func(box roster.Box) bool { return s.asked[box] })
	if !ok {
		return s.self.Box
	}
	return lead
}

// renewInSite keeps a parent to which the site's lead referred this box.
func (s *search) renewInSite(ctx context.Context, lead roster.Box) []roster.Box {
	if s.parent == "" || !slices.Contains(s.above, lead) || s.net.Link(s.parent).Unfit() {
		return nil
	}
	return s.descend(ctx, s.parent)
}

// descend asks a box, and then those to whom it refers. If they all fail, it insists.
func (s *search) descend(ctx context.Context, box roster.Box) []roster.Box {
	if s.asked[box] || box == s.self.Box || len(s.asked) >= maxAsked {
		return nil
	}
	s.asked[box] = true
	a := s.ask(ctx, box, false)
	if a.Path != nil || len(a.Others) == 0 {
		return a.Path
	}
	if path := s.tryEach(ctx, a.Others); path != nil {
		return path
	}
	return s.ask(ctx, box, true).Path
}

func (s *search) tryEach(ctx context.Context, others []referral) []roster.Box {
	var branches []placement.Branch
	for _, other := range others[:min(len(others), placement.MaxChildren)] {
		if m, ok := s.ledger.Roster().Lookup(other.Box); ok && !s.asked[m.Box] && !s.net.Link(m.Box).Unfit() {
			branches = append(branches, placement.Branch{Box: m.Box, Site: m.Site, Speed: float64(other.Speed), RTT: s.rtt(m.Site)})
		}
	}
	placement.RankParents(branches, s.self.Box, s.size)
	for _, b := range branches[:min(len(branches), triedPerLevel)] {
		if path := s.descend(ctx, b.Box); path != nil {
			return path
		}
	}
	return nil
}

// ask makes one call. An answer that makes no sense, or would close a loop, counts as a refusal.
func (s *search) ask(ctx context.Context, box roster.Box, insists bool) answer {
	s.mu.Lock()
	s.order.asking = box
	s.order.isEndedByAsked = false
	s.mu.Unlock()
	q := s.request
	q.Insists = insists
	a := s.call(ctx, box, peer.KindOrder, q)
	if n := len(a.Path); n == 0 || n > maxDepth || a.Path[n-1] != box || slices.Contains(a.Path, s.self.Box) {
		a.Path = nil
	}
	return a
}

// introductions asks a registrar. A box with a much thinner link is no parent for this one, which should be above it.
func (s *search) introductions(ctx context.Context, site roster.Site, level int) []referral {
	registrar, ok := s.leadIn(site, object.LeadKey(s.order.id.Key()), nil)
	if !ok {
		return nil
	}
	a := s.call(ctx, registrar, peer.KindOrderRegister, request{Series: s.order.id, Speed: s.request.Speed, Level: level})
	s.mu.Lock()
	if a.IsRegistered && !slices.Contains(s.order.registrars, registrar) {
		s.order.registrars = append(s.order.registrars, registrar)
	}
	s.mu.Unlock()
	return slices.DeleteFunc(a.Others, func(r referral) bool { return placement.IsWider(float64(s.request.Speed), float64(r.Speed)) })
}

func (s *search) call(ctx context.Context, box roster.Box, kind peer.Kind, q request) answer {
	if s.net.Link(box).Suspect {
		return answer{}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	a, err := wire.Ask[answer](ctx, s.net, box, kind, peer.Urgent, q)
	if err != nil {
		return answer{}
	}
	return a
}

func (s *search) rtt(site roster.Site) time.Duration {
	if rtt, ok := s.net.RTT(site); ok {
		return rtt
	}
	return peer.UnmeasuredRTT
}

// settle records what the search found. After each failure the next waits twice as long, so that a cut causes little work.
func (s *search) settle(path []roster.Box) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.order
	now := s.now()
	former := r.parent()
	r.isCalling = false
	r.called = now
	r.asking = ""
	r.path = path
	if r.parent() != former {
		s.sendEnd(r.id, former)
		r.joined = now
		r.owed = 0
	}
	if mayClimbOn := s.isClimbing && r.parent() != former; r.parent() != s.parent && !mayClimbOn {
		r.joinedSpeed = float64(s.request.Speed)
	}
	if path != nil {
		r.above = slices.Clone(path[max(0, len(path)-triedPerLevel):])
		slices.Reverse(r.above)
	} else {
		clear(r.shunned) // any parent is better than none
	}
	if path == nil || s.net.Link(r.parent()).Unfit() {
		r.callAt = now + min(leastRenewalPeriod, reviewEvery<<r.failures)
		r.failures = min(r.failures+1, maxFailures)
	} else {
		period := time.Duration(s.request.PeriodMs) * time.Millisecond
		if path[0] != r.root.Box { // some box above has yet to find a parent, and may pick one below it
			period = leastRenewalPeriod
		}
		r.callAt = (now + period).Truncate(leastRenewalPeriod) // so a box's renewals share their packets and wake-ups
		r.failures = 0
	}
	if path != nil && r.isEndedByAsked {
		r.callAt = now // at the next review
	}
	if s.orders[r.id] == nil { // it lapsed meanwhile
		s.sendLapse(r)
	}
}
