// Package machine is fetching as a state machine: events go in, and effects come out. It touches no network, disk or clock.
//
// What a box is fetching of one version is a Transfer, with one job for each chunk, however many are waiting for it.
// A Transfer begins alone: it asks a site-mate, and verifies the answer. It joins the box's Machine only when it has to cross
// the uplink, or when that answer is late or is no answer. The Machine paces what crosses, hedges, and has searches made.
// A job ends with verified bytes, or when no source is left and a search has found none. Nothing is concluded from silence here.
package machine

import (
	"container/heap"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A Machine has what the joined Transfers of one box share. Its methods need its lock, but for Stats and NewStep.
// Times are measured from any fixed moment.
type Machine struct {
	*tally
	lock Lock
	// latest is the time of the last Step that had the lock.
	latest time.Duration
	agenda agenda
	// wake is when Tick is next due, or zero. It is never set before restsUntil.
	wake, restsUntil time.Duration
	// longLateJobs is the sum of the Transfers'.
	longLateJobs int
	// held has the jobs that wait for room on the uplink, in order of turn.
	held      []*job
	uplink    uplink
	site      siteBudget
	flow      flow
	ration    ration
	owed      owed
	nextTrial time.Duration // when a stalled request may next be hedged with no budget and no evidence
}

// A Lock guards a Machine, and the Transfers that have joined it.
type Lock interface {
	Lock()
	Unlock()
}

// New makes a Machine with nothing to do.
func New(view View, lock Lock) *Machine {
	return &Machine{tally: &tally{view: view}, lock: lock, uplink: newUplink(), owed: owed{byBox: map[roster.Box]int{}}}
}

// A Step takes one goroutine's events, and gathers their effects. It takes the Machine's lock only if they need it.
// Call Begin, then the events, then Flush, and then End. It may then begin again.
type Step struct {
	*tally
	// Machine is nil until the Step has locked machine, so that nothing can touch it without the lock.
	*Machine
	machine  *Machine
	transfer *Transfer
	now      time.Duration
	// ready has the jobs that need a source, and last is the box that was last asked for one.
	ready []*job
	last  roster.Box
	out   Effects
}

// NewStep makes a Step.
func (m *Machine) NewStep() *Step { return &Step{tally: m.tally, machine: m} }

// Begin says that the events which follow are a Transfer's, or with nil the Machine's own.
// The caller must keep other Steps from beginning on the same Transfer until End.
func (s *Step) Begin(t *Transfer, now time.Duration) {
	s.transfer = t
	s.now = now
	if t == nil || t.isJoined || s.HasLock() {
		s.lockMachine()
	}
}

// HasLock reports whether the Step has the Machine's lock.
func (s *Step) HasLock() bool { return s.Machine != nil }

func (s *Step) lockMachine() {
	if !s.HasLock() {
		s.machine.lock.Lock()
		s.Machine = s.machine
	}
	s.now = max(s.now, s.latest) // another Step may have passed this one on the way to the lock
	s.latest = s.now
}

// join puts a Transfer that has jobs in the Machine's care, unless it is.
func (s *Step) join(t *Transfer) {
	s.lockMachine()
	if !t.isJoined { // its own Steps read this without the lock
		t.isJoined = true
	}
	if !t.isOnAgenda {
		heap.Push(&s.agenda, t)
		s.wakeAt(t.due)
	}
}

// Flush makes the requests that the events call for. Its result is good until the next event.
func (s *Step) Flush() Effects {
	s.askMates()
	if s.HasLock() {
		s.uplink.limit(s.view.SpeedLimit(), s.now)
		s.launch()
		if len(s.agenda) == 0 {
			s.wake = 0
			s.flow.blind = 0
		}
		s.out.Wake = s.wake
	}
	out := s.out
	s.last = ""
	s.out = Effects{
		Asks:     out.Asks[:0],
		CallOffs: out.CallOffs[:0],
		Results:  out.Results[:0],
		Arrivals: out.Arrivals[:0],
		Searches: out.Searches[:0],
		Probes:   out.Probes[:0],
		Bookings: out.Bookings[:0],
		Ended:    out.Ended[:0],
	}
	return out
}

// End lets go of the Machine's lock, if the Step has it.
func (s *Step) End() {
	s.transfer = nil
	if s.HasLock() {
		s.Machine = nil
		s.machine.lock.Unlock()
	}
}
