package locate

import (
	"math/big"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// The keepers are few, and every box knows them. So they are asked only when the floor has failed, and never if they are suspects.

const (
	// maxKeepersAsked bounds a search where many boxes are trusted. A version's keepers are nearly always among the first in its order.
	maxKeepersAsked = 12
	// rescueLife is how long a box goes on fetching a version from the keeper that it has turned to. That one is rebuilding the floor meanwhile.
	rescueLife = 30 * time.Second
)

// A rescue is a keeper, perhaps this box, that had a version when its floor did not.
type rescue struct {
	keeper roster.Box
	at     time.Time
}

// Rescuer is the keeper to fetch a version from, if its floor has lately failed.
func (l *Locator) Rescuer(rec object.Record) (roster.Box, bool) {
	r, ok := l.rescues.Peek(rec.Version)
	return r.keeper, ok && time.Since(r.at) < rescueLife
}

// keepersAsked is a search's dealings with them.
type keepersAsked struct {
	isAsked bool
	// isPreferred is set if no other box's word will do while a keeper may yet answer. pending are those that may.
	isPreferred bool
	pending     int
	// with is the first that has the best want, and has not failed to send it.
	with roster.Box
}

func (s *search) awaitsKeepers() bool {
	return s.keepers.isPreferred && s.keepers.pending > 0 && s.keepers.with == ""
}

// askFloorThenKeepers gives the usual boxes half of their time before the keepers are asked too. If some are still silent by then,
// the search waits only for those, so that a cut doesn't make it longer.
func (s *search) askFloorThenKeepers() {
	best := s.wants[0].Record
	rescuer, isRescued := s.Rescuer(best)
	s.keepers.isPreferred = len(s.wants[0].Failed) > 0 || isRescued
	if s.keepers.isPreferred {
		s.askKeepers(true)
	}
	s.askAllKnown()
	s.wait(s.Liveness.Patience() / 2)
	s.askKeepers(s.pending == 0)
	s.wait(0)
	switch {
	case s.keepers.with == "":
		s.rescues.Remove(best.Version)
	case !isRescued || rescuer != s.keepers.with:
		s.rescues.Add(best.Version, rescue{keeper: s.keepers.with, at: time.Now()})
	}
}

// askKeepers asks them, once, about whatever would be better than the best that has been found.
func (s *search) askKeepers(isAwaited bool) {
	if s.keepers.isAsked || s.Kept == nil || s.found(0) {
		return
	}
	s.keepers.isAsked = true
	members := s.Catalog.Roster()
	r := reply{hops: maxHops, isSecondChance: !isAwaited, isKeeper: true} // whom they would point to has been asked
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
	if s.found(0) {
		s.keepers.with = s.self.Box
	}
	if len(q) == 0 || s.found(0) {
		return
	}
	keepers := custody.RankKeepers(custody.Keepers(members), s.wants[0].Record.Version)
	for _, m := range keepers[:min(len(keepers), maxKeepersAsked)] {
		if s.mayAskKeeper(m) {
			r.from = m
			s.keepers.pending++
			s.send(q, r)
		}
	}
}

func (s *search) mayAskKeeper(m roster.Member) bool {
	return m.Box != s.self.Box && s.mayAsk(m) && s.InGoodStanding(m.Box) && !s.stillSilent(m.Box, s.since)
}

// noteKeeper follows learn.
func (s *search) noteKeeper(r reply) {
	if !r.isKeeper {
		return
	}
	s.keepers.pending--
	willDo := slices.Contains(s.gathered[0].whole, r.from.Box) && !slices.Contains(s.wants[0].Failed, r.from.Box)
	if willDo && s.keepers.with == "" {
		s.keepers.with = r.from.Box
	}
}
