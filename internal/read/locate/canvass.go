package locate

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// Behind a cut nearly every search is in vain, and a stadium has 150 boxes. So a search always asks the few that would lead in
// turn, and the others only out of an allowance. However many reads fail, a box then puts, and gets, only so many more questions.

const (
	// alwaysAsked site-mates are next in line to lead. That is all of most stations.
	alwaysAsked = 4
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

// askRestOfSite asks the site-mates about whatever would be better than the best that has been found.
func (s *search) askRestOfSite() {
	var better []int
	for i := 0; i < len(s.wants) && !s.found(i); i++ {
		better = append(better, i)
	}
	if len(better) == 0 {
		return
	}
	best := s.wants[0]
	key := uint64(best.Record.Name.LeadKey(best.Record.PieceOf(best.chunks().First).Index))
	mates := slices.DeleteFunc(slices.Clone(s.Catalog.Roster().In(s.self.Site)), func(m roster.Member) bool {
		return m.Box == s.self.Box || !s.InGoodStanding(m.Box)
	})
	slices.SortFunc(mates, func(a, b roster.Member) int { return cmp.Compare(roster.Score(b.Box, key), roster.Score(a.Box, key)) })
	cost := canvassGap * time.Duration(1+len(better)/wantsPerQuestion)
	for rank, mate := range mates {
		if rank >= alwaysAsked && !s.canvass.take(cost) {
			return
		}
		s.put(mate.Box, better, 0)
	}
}
