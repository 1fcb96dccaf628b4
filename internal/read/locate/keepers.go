package locate

import (
	"math/big"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
)

// maxKeepersAsked bounds a search where many boxes are trusted. A version's keepers are nearly always among the first in its order.
const maxKeepersAsked = 12

// askKeepers asks the trusted boxes for their kept copies, once, if the best want has not been found. They are few, and every box
// knows them, so they are asked only when the floor has failed, and never if they are suspects.
//
// Unless isAwaited, the search ends without their answers if it has no others to wait for. So a cut doesn't make it longer.
func (s *search) askKeepers(isAwaited bool) {
	if s.hasAskedKeepers || s.Kept == nil || s.found(0) {
		return
	}
	s.hasAskedKeepers = true
	members := s.Catalog.Roster()
	r := reply{hops: maxHops, isSecondChance: !isAwaited} // whom they would point to has been asked
	var q question
	for i := 0; i < len(s.wants) && !s.found(i); i++ {
		w := s.wants[i]
		present, _ := s.Catalog.Lookup(w.Record.Version)
		if !custody.IsExposed(present, members) {
			continue
		}
		run := w.chunks()
		run.Kept = true
		r.about = append(r.about, i)
		q = append(q, run)
		here := new(big.Int).SetBytes(s.held(w.Record, run))
		s.gathered[i].inReach.Or(&s.gathered[i].inReach, here)
	}
	if len(q) == 0 || s.found(0) {
		return
	}
	keepers := custody.RankKeepers(custody.Keepers(members), s.wants[0].Record.Version)
	for _, m := range keepers[:min(len(keepers), maxKeepersAsked)] {
		if s.mayAskKeeper(m) {
			r.from = m
			s.send(q, r)
		}
	}
}

func (s *search) mayAskKeeper(m roster.Member) bool {
	return m.Box != s.self.Box && s.mayAsk(m) && s.InGoodStanding(m.Box) && !s.stillSilent(m.Box, s.since)
}
