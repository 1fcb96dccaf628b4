package locate

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// Behind a cut nearly every search is in vain, and a stadium has 150 boxes. So a search always asks the few that would lead in
// turn, and the others only out of an allowance. However many reads fail, a box then puts, and gets, only so many more questions.

const (
	// alwaysAsked site-mates are next in line to lead. That is all of most stations.
	alwaysAsked = 4
	// Up to neighboursAsked sites are asked, of the nearest neighboursSeen. Gossip goes no further than those.
	neighboursSeen  = 24
	neighboursAsked = 4
	// The allowance is one question in canvassGap. It saves up canvassBurst, which is a few rounds of the largest site.
	canvassGap   = 20 * time.Millisecond
	canvassBurst = 600 * canvassGap
	// wantsPerQuestion cost a box as much to look up as a question does to receive.
	wantsPerQuestion = 32
)

// An allowance is time that is spent by asking, and comes back as the clock runs.
type allowance struct {
	mu    sync.Mutex
	spent time.Time
}

func (a *allowance) take(cost time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if a.spent.Before(now) {
		a.spent = now
	}
	if a.spent.Sub(now)+cost > canvassBurst {
		return false
	}
	a.spent = a.spent.Add(cost)
	return true
}

// A round is a question for boxes that nobody has pointed to: it is about whatever would be better than the best that has been found.
type round struct {
	wants []int
	key   object.LeadKey
	cost  time.Duration
}

func (s *search) newRound() (r round) {
	r.wants = s.sought()
	best := s.wants[0]
	r.key = best.Record.Name.LeadKey(best.Record.PieceOf(best.chunks().First).Index)
	r.cost = canvassGap * time.Duration(1+len(r.wants)/wantsPerQuestion)
	return r
}

// askRestOfSite asks, in the likely scope, only the slow site-mates. Those are passed over as leads, but keep what they have led.
func (s *search) askRestOfSite() {
	if s.found(0) {
		return
	}
	r := s.newRound()
	mates := slices.DeleteFunc(slices.Clone(s.Catalog.Roster().In(s.self.Site)), func(m roster.Member) bool {
		return m.Box == s.self.Box || !s.InGoodStanding(m.Box) || s.scope == likely && !s.Net.Link(m.Box).Slow
	})
	key := uint64(r.key)
	slices.SortFunc(mates, func(a, b roster.Member) int { return cmp.Compare(roster.Score(b.Box, key), roster.Score(a.Box, key)) })
	for rank, mate := range mates {
		if rank >= alwaysAsked && !s.canvass.take(r.cost) {
			return
		}
		s.put(mate.Box, r.wants, 0)
	}
}

// askNeighbours is for a search that is about to settle for less than the best. It asks the leads of the nearest sites that need no dial.
// Gossip tells of a demand copy only once, and may be lost, so the only copy on this side of a cut may be unheard of.
func (s *search) askNeighbours() {
	r := s.newRound()
	if len(r.wants) == 0 || len(r.wants) == len(s.wants) {
		return
	}
	near := s.Net.Neighbours()
	asked := 0
	for _, n := range near[:min(len(near), neighboursSeen)] {
		lead, ok := placement.Lead(s.Catalog.Roster().In(n.Site), r.key, func(box roster.Box) bool { return !s.InGoodStanding(box) })
		if !ok || !s.isConnected(lead.Box) {
			continue
		}
		if asked == neighboursAsked || !s.canvass.take(r.cost) {
			return
		}
		asked++
		s.Net.Probe(lead.Box) // if it is beyond the cut, the next search knows
		s.inquire(reply{from: lead, hops: maxHops, isLongShot: true}, r.wants)
	}
}
