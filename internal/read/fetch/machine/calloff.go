package machine

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// When its last waiter leaves, a chunk is called off at each box that has been asked for it. That box refuses what it has yet
// to send, and calls off its own request in turn. The request stays open until the bytes or the refusal come, so the
// uplink's books are right whichever does, and a call-off that is lost or not understood changes nothing.

// Leave takes a waiter off a chunk. What is already on its way is still taken when it comes.
func (s *Step) Leave(who any, chunk int) {
	s.leave(chunk, func(w waiter) bool { return w.who == who })
}

// CallOff takes another box's word that it no longer wants a chunk. It reports whether that was waiting, and so is to be refused.
func (s *Step) CallOff(by roster.Box, chunk int) (wasWaiting bool) {
	return s.leave(chunk, func(w waiter) bool {
		relay, isRelay := w.who.(Relay)
		return isRelay && relay.To == by
	})
}

func (s *Step) leave(chunk int, isLeaving func(waiter) bool) (hasAnyLeft bool) {
	j := s.transfer.job(chunk)
	if j == nil || !slices.ContainsFunc(j.waiters, isLeaving) {
		return false
	}
	j.waiters = slices.DeleteFunc(j.waiters, isLeaving)
	switch {
	case len(j.waiters) > 0:
	case !j.asking():
		s.end(j)
	case j.chunk != ChunkHashes: // without those, any chunk that still comes would be wasted
		s.callOff(j)
	}
	return true
}

func (s *Step) callOff(j *job) {
	for i := range j.attempts {
		a := &j.attempts[i]
		if wasSent := a.Mate || a.Role != Feeder; a.open && wasSent {
			j.callOffs++
			s.out.CallOffs = append(s.out.CallOffs, j.askOf(a.Source))
		}
	}
}

// takeBack follows the refusal that answers a call-off. It is as if the box had not been asked, since a new waiter may have come meanwhile.
func (s *Step) takeBack(j *job, attempt int) {
	j.callOffs--
	s.forget(&j.attempts[attempt])
	j.attempts = slices.Delete(j.attempts, attempt, attempt+1)
	s.queue(j)
}
