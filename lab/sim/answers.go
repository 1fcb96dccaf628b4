package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// Everything in this file is called with sim.mu held.

// visibleIn is the promised time from an acknowledgement until every box within reach serves the version.
const visibleIn = 10 * time.Second

// version is what the client learnt of the name: a version, a deletion, or zero.
func (got reading) version() object.Version {
	if got.refusal != nil {
		return got.refusal.Version
	}
	return got.answer.Record.Version
}

// notNow is whether the client was told nothing about the name.
func (got reading) notNow() bool { return got.refusal != nil && got.refusal.Reason != object.NotFound }

func (s *sim) checkRead(c *reader, got reading) {
	outcome := "served"
	switch {
	case got.notNow():
		outcome = "refused"
	case got.refusal != nil:
		outcome = "not found"
	case got.brokeOff != nil:
		outcome = "broken off"
	case got.answer.Stale:
		outcome = "served stale"
	}
	s.counts["reads "+outcome]++
	s.tell("%s: read %s from %.3f (version %d, min %d, position %d, peek %v): %s, version %d %v",
		got.at.Box, got.Name, s.clock(got.began), got.Version, got.MinVersion, got.MinPosition, got.Peek, outcome, got.version(), got.refusal)

	if position := got.at.ledger.Position(); !got.notNow() && position < got.at.owes {
		s.broken(caughtUp, "%s answered at position %d, and had %d before its disk was spoilt", got.at.Box, position, got.at.owes)
	}
	s.checkExact(got)
	if got.Version == 0 {
		s.checkForwards(c, got)
		s.checkVisible(got)
	}
	s.checkOldIsServed(got)
}

// checkExact: whatever a box says of a name, or sends of it, is true.
func (s *sim) checkExact(got reading) {
	// Watchers hear of a record only after it can be read, and not at all if the box replays it at a start.
	if rec, ok := got.at.ledger.Lookup(got.version()); ok {
		s.note(got.at, rec)
	}
	v := s.history.versions[got.version()]
	where := got.at.Box
	switch {
	case got.notNow():
	case got.refusal != nil && got.version() == 0:
		if asked := s.history.versions[got.Version]; asked != nil && !asked.releaseAsked {
			s.broken(exact, "%s says that there is no version %d, which was never erased", where, got.Version)
		}
	case v == nil || v.Name != got.Name || v.Deleted != (got.refusal != nil) || got.Version != 0 && got.Version != v.Version:
		s.broken(exact, "%s answered a read of %s with version %d, which is not one of its", where, got.Name, got.version())
	case !v.Deleted:
		span := object.Span{Length: int64(len(v.content))}
		if got.Span != nil {
			span = got.Span(v.Record)
		}
		want := v.content[span.Offset:span.End()]
		if got.answer.Span != span || !bytes.HasPrefix(want, got.body) || len(got.body) < len(want) && !got.Peek && got.brokeOff == nil {
			s.broken(exact, "%s sent %d bytes that are not %+v of version %d", where, len(got.body), span, v.Version)
		}
	}
}

// checkForwards: a client that says what it has seen gets nothing older, and isn't told that the name never was.
func (s *sim) checkForwards(c *reader, got reading) {
	if got.notNow() {
		return
	}
	if got.version() < c.highest[got.Name] {
		s.broken(forwards, "%s gave version %d of %s to a client that had seen %d", got.at.Box, got.version(), got.Name, c.highest[got.Name])
	}
	c.saw(got.Name, got.version())
}

// checkVisible: ten seconds after an acknowledgement, a box within reach serves that version or a newer
// one, and any other box that gives an older one marks it stale.
func (s *sim) checkVisible(got reading) {
	since := got.began.Add(-visibleIn)
	due := s.history.versions[s.newestAcknowledged(got.Name, since)]
	if due == nil {
		return
	}
	// A deletion has no mark to carry.
	if claimsNewest := !got.notNow() && !got.answer.Stale && (got.refusal == nil || got.version() == 0); claimsNewest && got.version() < due.Version {
		s.broken(visible, "%s gave version %d of %s as the newest, though %d was acknowledged at %.3f",
			got.at.Box, got.version(), got.Name, due.Version, s.clock(due.acknowledged))
	}
	if !s.withinReach(got, due, since) {
		return
	}
	s.counts["reads that had to see a version"]++
	if got.version() < due.Version {
		s.broken(visible, "%s could reach version %d of %s, and gave %d (%v)", got.at.Box, due.Version, got.Name, got.version(), got.refusal)
	}
}

// ownCopy is a version that a box can serve to a client with no bounds, whatever is cut: one that is on its own
// floor, and is the newest that it has heard of or only a few behind, with no deletion between.
func (s *sim) ownCopy(r *run, q api.Query) object.Version {
	const few = 8
	rec, ok := r.ledger.Newest(q.Name)
	for i := 0; i < few && ok && !rec.Deleted && q.Version+q.MinVersion+q.MinPosition == 0; i++ {
		if v := s.history.versions[rec.Version]; v != nil && v.intactOn(r.disk) {
			return rec.Version
		}
		previous, _ := rec.Fallback()
		rec, ok = r.ledger.Lookup(previous)
	}
	return 0
}

// checkOldIsServed: a cut may hide a new version, but not the old one that the box has.
func (s *sim) checkOldIsServed(got reading) {
	if got.ownCopy == 0 || got.behind || !s.well(got.at.box, got.began) || s.ownCopy(got.at, got.Query) != got.ownCopy {
		return
	}
	if s.stillUnrecorded(got) {
		return
	}
	s.counts["reads that the box's own floor had to cover"]++
	if got.notNow() {
		s.broken(visible, "%s has version %d of %s on its floor, and refused: %v", got.at.Box, got.ownCopy, got.Name, got.refusal)
	}
}

// stillUnrecorded reports whether a box had to refuse: its disk was full when it heard of something newer, and it has yet to hear that again.
func (s *sim) stillUnrecorded(got reading) bool {
	return got.notNow() && got.unrecorded && !got.at.fullUntil.IsZero() && !s.couldHaveHeardAgain(got)
}

// couldHaveHeardAgain reports whether the box has had ten seconds, with room on its disk, in touch with one that had all that it missed.
func (s *sim) couldHaveHeardAgain(got reading) bool {
	since := got.began.Add(-visibleIn)
	return slices.ContainsFunc(s.boxes, func(b *box) bool {
		return b != got.at.box && s.inTouch(got, b, since) && !s.lacks(b.run, got.at.mayHaveMissed, since)
	})
}

// withinReach is the promise's condition: since some moment, the box has been running and could reach the
// publisher's box and a copy. A client that has seen more than that version may rightly be refused.
func (s *sim) withinReach(got reading, due *version, since time.Time) bool {
	if max(got.MinVersion, got.MinPosition) > due.Version || !due.through.alive() || !s.inTouch(got, due.through.box, since) {
		return false
	}
	if slices.ContainsFunc(s.history.order, func(v *version) bool {
		return v.Name == due.Name && v.Version >= due.Version && v.releaseAsked
	}) {
		return false // a release may leave the bytes gone before the deletion that it records is heard of
	}
	if got.notNow() && got.behind && s.lacks(due.through, got.at.mayAwait, since) {
		return false // it must catch up first, and nobody is known to have had all that it needs
	}
	if s.stillUnrecorded(got) {
		return false
	}
	if got.notNow() && s.backOutOfReach(got, due, since) {
		return false
	}
	return due.Deleted || s.copyInReach(got, due, since)
}

// lacks reports whether a run had yet to reach a position at some moment, for all that is known.
func (s *sim) lacks(r *run, position object.Version, at time.Time) bool {
	i, _ := slices.BinarySearchFunc(r.reached, position, func(p progress, v object.Version) int { return cmp.Compare(p.position, v) })
	return i == len(r.reached) || r.reached[i].at.After(at)
}

// backOutOfReach reports whether the box knows that the name was deleted, no earlier than the version due, and then published
// again where it can't reach. It must refuse: "deleted" would be untrue, and what was deleted must not be served.
func (s *sim) backOutOfReach(got reading, due *version, since time.Time) bool {
	newest, _ := got.at.ledger.Newest(due.Name)
	return !newest.Deleted && slices.ContainsFunc(s.history.order, func(deletion *version) bool {
		return deletion.Name == due.Name && deletion.Deleted && due.Version <= deletion.Version &&
			slices.ContainsFunc(s.history.order, func(v *version) bool {
				return v.Name == due.Name && !v.Deleted && deletion.Version < v.Version && v.Version <= newest.Version && !s.copyInReach(got, v, since)
			})
	})
}

// copyInReach reports whether a floor copy that is older than the read is on a box that has been in touch since some moment.
func (s *sim) copyInReach(got reading, v *version, since time.Time) bool {
	tooLate := func(a arrival) bool { return a.at.After(got.began) && strings.HasPrefix(a.path, floorPath(v.Record)) }
	return slices.ContainsFunc(s.holders(v, never()), func(b *box) bool {
		return s.inTouch(got, b, since) && !slices.ContainsFunc(b.arrivals, tooLate)
	})
}

// inTouch reports whether a read's box and another have been well, and the links between them sound, since some moment.
func (s *sim) inTouch(got reading, b *box, since time.Time) bool {
	a := got.at.box
	w := &s.sharedFaults
	cut := later(w.cutUntil[link{a.Box, b.Box}], w.cutUntil[link{b.Box, a.Box}]).Add(tick)
	// A box that can't write the ledger can't follow it, or pass it on. It may refuse, but not serve what is old.
	if !b.fullUntil.Before(since) || !a.fullUntil.Before(since) && got.notNow() {
		return false
	}
	return s.well(a, since) && s.well(b, since) && cut.Before(since) && w.noisyUntil.Add(longestDelay).Before(since)
}

func (s *sim) well(b *box, since time.Time) bool {
	return !b.dead && !b.paused && !b.wellSince.After(since) && b.slowUntil.Add(longestDiskWait).Before(since)
}
