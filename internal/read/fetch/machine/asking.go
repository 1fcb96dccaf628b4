package machine

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

var errBusy = object.Refuse(object.NotNow, "the boxes that have it are too busy; try again")

// ErrWithheld ends a wait for a chunk that boxes keep saying that they have, and don't send.
var ErrWithheld = object.Refuse(object.NotNow, "the boxes that say that they have it don't send it; try again, or try another box")

// An attempt is one request to one source.
type attempt struct {
	Source
	sent, renewed, due time.Duration
	open, refused      bool
	isPaidHedge        bool
	isTurnedBack       bool // because the box is short of CPU
	// debt is set for a box in another site, and its flight if the request uses the uplink.
	debt *debt
}

// asking reports whether a job has a request out, or has its bytes already.
func (j *job) asking() bool {
	return j.early != nil || slices.ContainsFunc(j.attempts, func(a attempt) bool { return a.open })
}

// close stops waiting for an answer. One that still comes is taken.
func (s *Step) close(a *attempt) {
	if a.open && a.usesUplink() {
		s.uplink.ended(&a.debt.flight)
	}
	a.open = false
}

// forget is close for an attempt of which no trace is to stay.
func (s *Step) forget(a *attempt) {
	s.close(a)
	if a.debt != nil {
		s.owed.remove(a.debt)
	}
}

// A place is where a job waits to be asked for.
type place uint8

const (
	nowhere  place = iota
	inReady        // of the Step
	inHeld         // for room on the uplink
	inRation       // for its ration
)

func (s *Step) queue(j *job) {
	if j.place == nowhere {
		j.place = inReady
		j.known.forget()
		s.ready = append(s.ready, j)
	}
}

func (s *Step) unqueue(j *job) {
	switch j.place {
	case inReady:
		s.ready = slices.DeleteFunc(s.ready, func(other *job) bool { return other == j })
	case inHeld:
		s.held = withoutJob(s.held, j)
	case inRation:
		s.ration.waiting = withoutJob(s.ration.waiting, j)
	}
	j.place = nowhere
}

// turnIndex is where the first job of a turn is, or would go, in a list that is in order of turn.
func turnIndex(jobs []*job, turn time.Duration) int {
	at, _ := slices.BinarySearchFunc(jobs, turn, func(j *job, turn time.Duration) int { return cmp.Compare(j.turn, turn) })
	return at
}

// withoutJob removes a job from such a list.
func withoutJob(jobs []*job, j *job) []*job {
	at := turnIndex(jobs, j.turn)
	at += slices.Index(jobs[at:], j)
	return slices.Delete(jobs, at, at+1)
}

// askMates makes the first request of each job whose Transfer is alone, if that is to a site-mate. Any other has its Transfer join.
func (s *Step) askMates() {
	for _, j := range s.ready {
		if !j.isJoined && !s.askMate(j) {
			s.join(j.Transfer)
		}
	}
	s.ready = slices.DeleteFunc(s.ready, func(j *job) bool { return j.place != inReady })
}

func (s *Step) askMate(j *job) (isAsked bool) {
	from, ok := s.firstNear(j)
	if !ok {
		s.farSources(j) // so that no other Step waits for the look-up
	}
	if !ok || !from.Mate || len(j.attempts) > 0 || len(j.waiters) == 0 {
		return false
	}
	s.proceed(j, from, true)
	return true
}

// launch asks for whatever is ready, and for as much of what waits as the uplink has room for.
func (s *Step) launch() {
	for {
		for len(s.ready) > 0 {
			j := s.ready[0]
			s.ready = s.ready[1:]
			s.dispatch(j)
		}
		s.releaseRation()
		s.release()
		if len(s.ready) == 0 {
			return
		}
	}
}

// dispatch has a job that was ready asked for, or wait for the uplink.
func (s *Step) dispatch(j *job) {
	from, ok := s.choose(j)
	switch {
	case ok && from.usesUplink() && s.isRationed(j):
		s.ration.add(j, from, s.now)
	case ok && from.usesUplink() && j.priority != Start && len(j.waiters) > 0:
		j.place = inHeld
		j.turn = s.turnOf(j)
		s.held = slices.Insert(s.held, turnIndex(s.held, j.turn+1), j)
	default:
		s.proceed(j, from, ok)
	}
}

// turnOf gives a job its place among those that are held.
func (s *Step) turnOf(j *job) time.Duration {
	turn := s.now + j.priority.patience()
	if !j.overtakes {
		return turn
	}
	first := slices.IndexFunc(s.held, func(other *job) bool { return other.priority > j.priority })
	if first < 0 {
		return turn
	}
	return min(turn, s.held[first].turn-1)
}

// proceed acts on a job that has just left its place.
func (s *Step) proceed(j *job, from Source, ok bool) {
	j.place = nowhere
	j.stranded = false
	switch {
	case j.asking():
	case len(j.waiters) == 0:
		s.end(j)
	case len(j.attempts) >= maxAttempts && j.misled:
		s.fail(j, ErrWithheld, s.now)
	case len(j.attempts) >= maxAttempts:
		s.fail(j, errBusy, s.now)
	case ok:
		s.ask(j, from)
	default:
		s.strand(j)
	}
}

func (s *Step) ask(j *job, from Source) {
	a := attempt{Source: from, sent: s.now, renewed: s.now, open: true}
	if !from.Mate {
		a.debt = s.owed.add(from, s.now)
	}
	expected := from.RTT
	if from.fetchesForUs() {
		expected += slack // it may be fetching, and a probe costs more than the rare wait for one that has stopped
	} else if from.Role == Feeder {
		// Its chunks come in order, and no later than they would if all were asked for now.
		expected = s.uplink.expect(from, (j.near+1)*object.ChunkBytes, s.now)
	} else if !from.Mate {
		expected = from.Setup + s.uplink.expect(from, j.bytes(), s.now) + seconds(s.uplink.delay)
		a.debt.flight = s.uplink.asked(from, j.bytes(), s.now)
		a.debt.flight.isGuess = j.isGuess()
		a.debt.flight.hadBacklog = len(s.held) > 0
		s.book(j, from)
		s.wakeAt(s.now + reportGap)
	}
	a.due = s.now + 2*min(expected, leadWait) + slack + j.priority.patience() + s.ownDelay()
	s.dueAt(j.Transfer, a.due)
	j.attempts = append(j.attempts, a)
	s.last = from.Box
	s.out.Asks = append(s.out.Asks, j.askOf(from))
}

func (j *job) askOf(to Source) Ask {
	return Ask{To: to, Version: j.rec.Version, Chunk: j.chunk, Near: j.near, Priority: j.priority}
}
