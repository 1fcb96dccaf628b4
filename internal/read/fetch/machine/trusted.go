package machine

import (
	"slices"

	"harborline.example/tidewater/internal/object"
)

// A holder that is short of CPU still says that it has its copy, so no search would turn from it to a kept one.
// Trusted holders are few, so they are spared background work, crowds, and copies that are only missing, which are a search's work.

// isFloorLate takes the best source that a job has left, if any. It is asked only when one is sought, so an open request is overdue.
//
// The silent holders of a version with several pieces are left to a search, which turns the reader's box from them for
// all of it. If one lead hid their silence, each of the others would have to wait for them in its turn.
func (s *Step) isFloorLate(j *job, best Source, hasSource bool) bool {
	isOnePiece := j.rec.Chunks() <= object.PieceChunks
	switch {
	case j.priority == Background:
		return false
	case hasSource && best.Role != NoReferral:
		return isOnePiece && best.usesUplink() && s.ignores(best.Box)
	}
	return slices.ContainsFunc(j.attempts, func(a attempt) bool {
		return a.isTurnedBack || isOnePiece && a.open && a.Role != Lead && a.Role != Feeder
	})
}

// chooseTrustedHolder finds the first that has not been asked, and is well.
func (s *Step) chooseTrustedHolder(j *job) (Source, bool) {
	for _, from := range s.view.TrustedHolders(j.rec) {
		if !j.tried(from) && s.isWell(from) {
			from.IsKept = true
			return from, true
		}
	}
	return Source{}, false
}

// giveUpIgnored follows a trusted holder's answer. The version's other chunks would each have had to wait for the same holders.
func (s *Step) giveUpIgnored(answered *job) {
	for _, j := range answered.jobs {
		for i := range j.attempts {
			if a := &j.attempts[i]; j != answered && a.open && a.usesUplink() && s.ignores(a.Box) {
				s.close(a)
				s.queue(j)
			}
		}
	}
}
