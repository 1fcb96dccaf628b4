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
// So is each that a rescued copy has recruited, to stand in or else to point to it.
// With no leader, each search that is in vain asks a
// few more of those. No read waits for that: the next search asks the boxes that were found.

const (
	// A box puts one such question in sweepGap, however many of its reads fail, and sweepStep for one search.
	sweepGap  = 500 * time.Millisecond
	sweepStep = 8
	// sweepPatience allows for a dial with two lost packets.
	sweepPatience = 4 * time.Second
	// maxFinds are remembered of each of maxSweeps copysets.
	maxFinds  = 3
	maxSweeps = 4096
)

// An orphan is a want whose named holders are all out of reach.
type orphan struct {
	want int
	set  object.Copyset
}

// A sweep is how far a copyset's possible stand-ins have been asked, and the last that had a copy.
type sweep struct {
	asked int
	finds []roster.Box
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

// sweepOn ends a search. It goes on with the sweep for the best orphan that was not found.
func (s *search) sweepOn() {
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
