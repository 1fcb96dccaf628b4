package machine

import (
	"container/heap"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A Transfer is all that a box is fetching of one version. The zero Transfer has nothing to do.
//
// Until it has joined the Machine, only the Step that has begun on it touches it. From then on it
// needs the Machine's lock, and any Step that has that lock may give its jobs their turns.
type Transfer struct {
	rec    object.Record
	hashes object.ChunkHashes // nil until they are known
	jobs   []*job             // in order of chunk
	known  knownSources
	// searching is when the search that is under way began, or zero.
	searching time.Duration
	// progressed is when any of its bytes were last verified.
	progressed time.Duration
	// startedAt is when a read's start was last asked of another site.
	startedAt time.Duration
	// due is no later than the next time at which a job is late.
	due time.Duration
	// longLateJobs had waited leadWait when it was last due.
	longLateJobs int

	isJoined, isOnAgenda bool
	agendaIndex          int
}

// IsIdle reports whether the Step's Transfer has no job, and so may be dropped.
func (s *Step) IsIdle() bool { return len(s.transfer.jobs) == 0 }

type job struct {
	*Transfer
	chunk, near int
	priority    Priority
	overtakes   bool
	direct      bool
	waiters     []waiter
	attempts    []attempt
	// pointed are sources that other boxes, or a search, have named.
	pointed []Source
	// place is where it waits to be asked for, and turn orders it there.
	place place
	turn  time.Duration
	// stranded is set while it waits for a search.
	stranded, ended bool
	// rationedFrom is the site of the source that it had when it last began to wait for its ration.
	rationedFrom roster.Site
	// found is set once a search has given it a source, and misled once that has failed it too.
	found, misled bool
	// callOffs have been sent, and not yet answered.
	callOffs int
	// early is bytes that came before the ChunkHashes.
	early *Chunk
}

type waiter struct {
	who any
	// since is when it first asked, and renewed when it last did.
	since, renewed time.Duration
	optional       bool
}

// hasGivenUp reports whether a waiter is another box, whose request has not been renewed in time.
// A box renews one only while a read awaits it, so a box that has died, or whose call-off was lost, is not waited on for long.
func (w waiter) hasGivenUp(now time.Duration) bool {
	_, isRelay := w.who.(Relay)
	return isRelay && now-w.renewed >= lostAfter
}

// isAwaited reports whether anyone still wants a job's chunk, so that it is worth another request.
func (j *job) isAwaited(now time.Duration) bool {
	return slices.ContainsFunc(j.waiters, func(w waiter) bool { return !w.hasGivenUp(now) })
}

// dropLostRelays ends the waits of boxes that have given this one up by now.
func (j *job) dropLostRelays(now time.Duration) {
	j.waiters = slices.DeleteFunc(j.waiters, func(w waiter) bool { return w.hasGivenUp(now) })
}

func (t *Transfer) find(chunk int) (int, bool) {
	return slices.BinarySearchFunc(t.jobs, chunk, func(j *job, chunk int) int { return j.chunk - chunk })
}

// job is nil if nobody is waiting for a chunk, and it is not on its way.
func (t *Transfer) job(chunk int) *job {
	if at, ok := t.find(chunk); ok {
		return t.jobs[at]
	}
	return nil
}

// Fetching reports whether a chunk has been asked for.
func (s *Step) Fetching(chunk int) bool {
	j := s.transfer.job(chunk)
	return j != nil && len(j.attempts) > 0
}

// Want adds a waiter. hashes are the version's, or nil if the box lacks them, and then the waiter must want them too.
func (s *Step) Want(w *Want, hashes object.ChunkHashes) {
	t := s.transfer
	s.adopt(&w.Record)
	if w.Priority == Start && w.Chunk != ChunkHashes {
		s.startsUntil.set(s.now + startMemory)
	}
	if t.hashes == nil {
		t.hashes = hashes
	}
	if w.Chunk == ChunkHashes && t.hashes != nil {
		s.out.Results = append(s.out.Results, Result{Waiter: w.Waiter, Version: t.rec.Version, Chunk: ChunkHashes, Data: t.hashes})
		return
	}
	at, ok := t.find(w.Chunk)
	if !ok {
		j := &job{Transfer: t, chunk: w.Chunk, near: max(w.Chunk, w.Near), priority: w.Priority, overtakes: w.Overtakes, direct: w.Direct}
		t.jobs = slices.Insert(t.jobs, at, j)
	}
	if t.isJoined {
		s.join(t) // it leaves the agenda whenever it is idle
	}
	j := t.jobs[at]
	j.point(w.From)
	if known := slices.IndexFunc(j.waiters, func(other waiter) bool { return other.who == w.Waiter }); known >= 0 {
		j.waiters[known].renewed = s.now
	} else {
		j.waiters = append(j.waiters, waiter{who: w.Waiter, since: s.now, renewed: s.now, optional: w.Optional})
	}
	if w.Priority < j.priority || w.Direct && !j.direct {
		s.hurry(j, w)
	}
	if !j.asking() {
		s.queue(j)
	}
}

// hurry raises a job to a new waiter's needs. A lead is told of that by being asked again. And a box that
// is asked to lead waits for no other lead, so two that each take the other for it can't deadlock.
func (s *Step) hurry(j *job, w *Want) {
	j.priority = min(j.priority, w.Priority)
	j.direct = j.direct || w.Direct
	j.attempts = slices.DeleteFunc(j.attempts, func(a attempt) bool { return a.open && a.Role == Lead })
	for i := range j.attempts {
		a := &j.attempts[i]
		a.due = min(a.due, s.now+2*a.RTT+slack+j.priority.patience())
		s.dueAt(j.Transfer, max(a.due, s.now))
	}
	s.unqueue(j)
}

// adopt makes a record the Transfer's. It ends any jobs for other bytes under the record's
// number, which the box wanted while it followed another history.
func (s *Step) adopt(rec *object.Record) {
	t := s.transfer
	for len(t.jobs) > 0 && t.rec.Root != rec.Root {
		s.fail(t.jobs[len(t.jobs)-1], errOtherHistory, never)
	}
	if len(t.jobs) == 0 {
		t.rec = *rec
		t.hashes = nil
		t.searching = 0
		t.progressed = 0
		t.due = never
	}
}

var errOtherHistory = object.Refuse(object.NotNow, "the box has gone over to another history")

// end removes a job.
func (s *Step) end(j *job) {
	for i := range j.attempts {
		s.forget(&j.attempts[i])
	}
	s.unqueue(j)
	at, _ := j.find(j.chunk)
	j.ended = true
	j.jobs = slices.Delete(j.jobs, at, at+1)
	if len(j.jobs) == 0 && j.isJoined {
		heap.Remove(&s.agenda, j.agendaIndex)
		s.countLongLate(j.Transfer, 0)
		s.out.Ended = append(s.out.Ended, j.rec.Version)
	}
	if j.chunk != ChunkHashes {
		return
	}
	for _, other := range slices.Clone(j.jobs) {
		if other.early != nil {
			s.verify(other, *other.early)
		}
	}
}

// fail gives err to the waiters that began no later than by. The others stay: a search that began before they came
// doesn't show that the chunk is still out of reach.
func (s *Step) fail(j *job, err error, by time.Duration) {
	s.dismiss(j, err, func(w waiter) bool { return w.since <= by })
	if len(j.waiters) == 0 {
		s.counts.failures.Add(1)
		s.end(j)
	}
}

// dismiss ends some of a job's waits with an error.
func (s *Step) dismiss(j *job, err error, isDismissed func(waiter) bool) {
	j.waiters = slices.DeleteFunc(j.waiters, func(w waiter) bool {
		if !isDismissed(w) {
			return false
		}
		s.out.Results = append(s.out.Results, Result{Waiter: w.who, Version: j.rec.Version, Chunk: j.chunk, Err: err})
		return true
	})
}

// bytes is the length of a job's chunk, or of the ChunkHashes.
func (j *job) bytes() int {
	if j.chunk == ChunkHashes {
		return j.rec.Chunks() * object.HashBytes
	}
	return int(j.rec.ChunkSpan(j.chunk).Length)
}
