package locate

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Every stand-in is one of its copyset's sample of boxes, whose size does not depend on the network's.
// So is each that a rescued copy has recruited, to stand in or else to point to it. With no leader, a search asks
// the first few, which are the pointers, and each that is in vain then asks a few more.
// No read waits for those: the next search asks the boxes that were found.

const (
	// A box puts one such question in sweepGap, however many of its reads fail, and sweepStep for one search.
	sweepGap  = 500 * time.Millisecond
	sweepStep = 8
	// sweepPatience allows for a dial with two lost packets.
	sweepPatience = 4 * time.Second
	// pointersRest follows a search in which the pointers knew of nothing.
	pointersRest = 10 * time.Second
	// maxFinds are remembered of each of maxSweeps copysets.
	maxFinds  = 3
	maxSweeps = 4096
)

// An orphan is a want whose named holders are all out of reach.
type orphan struct {
	want             int
	set              object.Copyset
	hasAskedPointers bool
}

// A sweep is how far a copyset's possible stand-ins have been asked, and the last that had a copy.
type sweep struct {
	asked int
	finds []roster.Box
	// inVain is when the pointers last knew of nothing.
	inVain time.Time
}

type sweeps struct {
	allowance
	mu        sync.Mutex
	byCopyset map[object.CopysetID]sweep
}

func (s *sweeps) found(id object.CopysetID) []roster.Box {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byCopyset[id].finds
}

func (s *sweeps) lastInVain(id object.CopysetID) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byCopyset[id].inVain
}

func (s *sweeps) update(id object.CopysetID, change func(*sweep)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	one, isKnown := s.byCopyset[id]
	if !isKnown && (s.byCopyset == nil || len(s.byCopyset) == maxSweeps) {
		s.byCopyset = map[object.CopysetID]sweep{}
	}
	change(&one)
	s.byCopyset[id] = one
}

// askPointers asks the boxes that a rescued copy would have told of itself, and reports whether it did.
// The sweep pays for them if it can, but they don't wait for that.
func (s *search) askPointers(want int, set object.Copyset) (hasAsked bool) {
	members := s.Catalog.Roster()
	if custody.ConsidersAll(members) || s.Copysets.HasLeader() || time.Since(s.sweeps.lastInVain(set.ID)) < pointersRest {
		return false
	}
	inReach := slices.DeleteFunc(custody.PossibleStandIns(members, set), func(box roster.Box) bool { return !s.InGoodStanding(box) })
	for _, m := range custody.Members(inReach[:min(len(inReach), custody.FloorBoxes)], members) {
		if m.Box != s.self.Box && s.mayAsk(m) && s.canvass.take(canvassGap) {
			s.sweeps.take(sweepGap)
			s.inquire(reply{from: m, hops: maxHops - 1, isLongShot: true}, []int{want})
			hasAsked = true
		}
	}
	return hasAsked
}

// sweepOn ends a search. It goes on with the sweep for the best orphan that was not found.
func (s *search) sweepOn() {
	for _, o := range s.orphans {
		if o.hasAskedPointers && !s.found(0) && !s.found(o.want) {
			s.sweeps.update(o.set.ID, func(w *sweep) { w.inVain = time.Now() })
		}
	}
	members := s.Catalog.Roster()
	if len(s.orphans) == 0 || s.found(s.orphans[0].want) || custody.ConsidersAll(members) || s.Copysets.HasLeader() {
		return
	}
	o := s.orphans[0]
	boxes := custody.PossibleStandIns(members, o.set)
	s.sweeps.update(o.set.ID, func(w *sweep) {
		for end, put := w.asked+len(boxes), 0; w.asked < end && put < sweepStep; w.asked++ {
			box := boxes[w.asked%len(boxes)]
			if box == s.self.Box || !s.InGoodStanding(box) {
				continue
			}
			if !s.sweeps.take(sweepGap) {
				return
			}
			put++
			go s.askInSweep(box, o.set, s.wants[o.want].chunks())
		}
	})
}

func (l *Locator) askInSweep(box roster.Box, set object.Copyset, run chunks) {
	ctx, cancel := context.WithTimeout(context.Background(), sweepPatience)
	defer cancel()
	a, err := l.exchange(ctx, box, peer.Message{Body: wire.Encode(question{run})})
	if err != nil || len(a.Of) == 0 {
		return
	}
	if len(a.Of[0].Chunks) == 0 {
		isNamed := func(box roster.Box) bool { return slices.Contains(set.Names(), box) }
		unnamed := slices.DeleteFunc(a.Of[0].Instead, isNamed)
		if len(unnamed) == 0 {
			return
		}
		box = unnamed[rand.N(len(unnamed))] // only one, or a liar could displace every find
	}
	l.sweeps.update(set.ID, func(w *sweep) {
		if !slices.Contains(w.finds, box) {
			w.finds = append([]roster.Box{box}, w.finds[:min(len(w.finds), maxFinds-1)]...)
		}
	})
}
