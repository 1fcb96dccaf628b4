package locate

import (
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// With no leader, holders repair their copysets onto stand-ins that the ledger doesn't name. A
// holder points to those. Once every holder is silent too, a reader works them out by the holders'
// own rule. The holders may have gone on to later choices, which sweep.go finds.

const (
	// fillLife is how long the boxes' fill is gone by. It stands still while there is no leader.
	fillLife = 30 * time.Second
	// silenceLife is how long a box that has ignored a question is taken for one that the holders
	// could not reach either.
	silenceLife = 30 * time.Second
	// maxWantsComputed versions of a search have their stand-ins worked out, the best first.
	maxWantsComputed = 4
)

// Copysets is what working out stand-ins needs of the ledger.
type Copysets interface {
	Copyset(object.CopysetID) (object.Copyset, bool)
	Copysets() []object.Copyset
	HasLeader() bool
}

// A fillCache keeps the sum over all copysets, which is too dear to make for each read.
type fillCache struct {
	mu      sync.Mutex
	fill    map[roster.Box]int64
	counted time.Time
}

// likelyStandIns lists the boxes that a copyset's last holder would have recruited.
func (l *Locator) likelyStandIns(set object.Copyset) []roster.Box {
	l.fill.mu.Lock()
	defer l.fill.mu.Unlock()
	if time.Since(l.fill.counted) >= fillLife {
		l.fill.fill = custody.FillOf(l.Copysets.Copysets())
		l.fill.counted = time.Now()
	}
	layout := custody.Layout{Roster: l.Catalog.Roster(), Fill: l.fill.fill}
	layout.Unwilling = func(box roster.Box) bool {
		link := l.Net.Link(box)
		return link.Suspect || time.Since(link.Ignored) < silenceLife
	}
	return layout.LikelyStandIns(set)
}

// askStandIns asks about the wants whose named holders are all out of reach. That is about one
// question in place of each that the holders would have had, and it comes out of the allowance.
//
// In a small network any box may stand in, and connections are open anyway, so all are asked.
func (s *search) askStandIns() {
	if s.Copysets == nil {
		return
	}
	var orphaned []int
	likely := map[roster.Box][]int{}
	for _, i := range s.sought() {
		present, _ := s.Catalog.Lookup(s.wants[i].Record.Version)
		set, exists := s.Copysets.Copyset(present.Copyset)
		if !exists || slices.ContainsFunc(set.Holders, s.canPoint) {
			continue
		}
		orphaned = append(orphaned, i)
		if len(orphaned) <= maxWantsComputed {
			s.orphans = append(s.orphans, orphan{want: i, set: set, hasAskedPointers: s.askPointers(i, set)})
			for _, box := range append(s.likelyStandIns(set), s.sweeps.found(set.ID)...) {
				likely[box] = append(likely[box], i)
			}
		}
	}
	for box, wants := range likely {
		if s.canvass.take(canvassGap) {
			s.put(box, wants, maxHops)
		}
	}
	members := s.Catalog.Roster()
	if len(orphaned) == 0 || !custody.ConsidersAll(members) {
		return
	}
	for _, m := range members.Members() {
		isFree := m.Box != s.self.Box && s.InGoodStanding(m.Box) && (m.Site == s.self.Site || s.isConnected(m.Box))
		if isFree && s.mayAsk(m) && s.canvass.take(canvassGap) {
			s.Net.Probe(m.Box) // if it is beyond the cut, the next search knows
			s.inquire(reply{from: m, hops: maxHops, isLongShot: true}, orphaned)
		}
	}
}

// canPoint reports whether a holder has had its say, or is this box, which knows its stand-ins.
func (s *search) canPoint(holder roster.Box) bool {
	return holder == s.self.Box || slices.Contains(s.answered, holder)
}
