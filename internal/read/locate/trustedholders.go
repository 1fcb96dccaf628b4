package locate

import (
	"math/big"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// The trusted holders are few, and every box knows them. So they are asked only when the floor has failed, and never if they are suspects.

const (
	// maxTrustedHoldersAsked bounds a search where many boxes are trusted. A version's trusted holders are nearly always among the first in its order.
	maxTrustedHoldersAsked = 12
	// rescueLife is how long a box goes on fetching a version from the trusted holder that it has turned to. That one is rebuilding the floor meanwhile.
	rescueLife = 30 * time.Second
)

// A rescue is a trusted holder, perhaps this box, that had a version when its floor did not.
type rescue struct {
	trustedHolder roster.Box
	at            time.Time
}

// Rescuer is the trusted holder to fetch a version from, if its floor has lately failed.
func (l *Locator) Rescuer(rec object.Record) (roster.Box, bool) {
	r, ok := l.rescues.Peek(rec.Version)
	return r.trustedHolder, ok && time.Since(r.at) < rescueLife
}

// trustedHoldersAsked is a search's dealings with them.
type trustedHoldersAsked struct {
	isAsked bool
	// isPreferred is set if no other box's word will do while a trusted holder may yet answer. pending are those that may.
	isPreferred bool
	pending     int
	// with is the first that has the best want, and has not failed to send it.
	with roster.Box
}

func (s *search) awaitsTrustedHolders() bool {
	return s.trustedHolders.isPreferred && s.trustedHolders.pending > 0 && s.trustedHolders.with == ""
}

// askFloorThenTrustedHolders gives the usual boxes half of their time before the trusted holders are asked too. If some are still silent by then,
// the search waits only for those, so that a cut doesn't make it longer.
func (s *search) askFloorThenTrustedHolders() {
	best := s.wants[0].Record
	rescuer, isRescued := s.Rescuer(best)
	s.trustedHolders.isPreferred = len(s.wants[0].Failed) > 0 || isRescued
	if s.trustedHolders.isPreferred {
		s.askTrustedHolders(true)
	}
	s.askAllKnown()
	s.wait(s.Liveness.Patience()/2 + s.jam(time.Now()))
	s.askTrustedHolders(s.pending == 0)
	s.wait(0)
	switch {
	case s.trustedHolders.with == "":
		s.rescues.Remove(best.Version)
	case !isRescued || rescuer != s.trustedHolders.with:
		s.rescues.Add(best.Version, rescue{trustedHolder: s.trustedHolders.with, at: time.Now()})
	}
}

// askTrustedHolders asks them, once, about whatever would be better than the best that has been found.
func (s *search) askTrustedHolders(isAwaited bool) {
	if s.trustedHolders.isAsked || s.Kept == nil || s.isSettled() {
		return
	}
	s.trustedHolders.isAsked = true
	members := s.Catalog.Roster()
	r := reply{hops: maxHops, isSecondChance: !isAwaited, isTrustedHolder: true} // whom they would point to has been asked
	var q question
	for _, i := range s.sought() {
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
		s.trustedHolders.with = s.self.Box
	}
	if len(q) == 0 || s.isSettled() {
		return
	}
	trustedHolders := custody.RankTrustedHolders(custody.TrustedHolders(members), s.wants[0].Record.Version)
	for _, m := range trustedHolders[:min(len(trustedHolders), maxTrustedHoldersAsked)] {
		if s.mayAskTrustedHolder(m) {
			r.from = m
			s.trustedHolders.pending++
			s.send(q, r)
		}
	}
}

func (s *search) mayAskTrustedHolder(m roster.Member) bool {
	return m.Box != s.self.Box && s.mayAsk(m) && s.InGoodStanding(m.Box) && !s.stillSilent(m.Box, s.since)
}

// noteTrustedHolder follows learn.
func (s *search) noteTrustedHolder(r reply) {
	if !r.isTrustedHolder {
		return
	}
	s.trustedHolders.pending--
	willDo := slices.Contains(s.gathered[0].whole, r.from.Box) && !slices.Contains(s.wants[0].Failed, r.from.Box)
	if willDo && s.trustedHolders.with == "" {
		s.trustedHolders.with = r.from.Box
	}
}
