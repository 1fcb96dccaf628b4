package machine

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"
)

// never is later than any time.
const never = time.Duration(math.MaxInt64)

// An agenda is a heap of the joined Transfers that have jobs, by when they are due.
type agenda []*Transfer

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].due < a[j].due }

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].agendaIndex = i
	a[j].agendaIndex = j
}

func (a *agenda) Push(transfer any) {
	t := transfer.(*Transfer)
	t.isOnAgenda = true
	t.agendaIndex = len(*a)
	*a = append(*a, t)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	t := (*a)[last]
	t.isOnAgenda = false
	*a = slices.Delete(*a, last, last+1)
	return t
}

// wakeAt asks for a Tick by then.
func (m *Machine) wakeAt(at time.Duration) {
	if at != never && (m.wake == 0 || at < m.wake) {
		m.wake = max(at, m.restsUntil)
	}
}

// dueAt has a Transfer's jobs looked at by then.
func (s *Step) dueAt(t *Transfer, at time.Duration) {
	if at >= t.due {
		return
	}
	t.due = at
	if t.isOnAgenda {
		heap.Fix(&s.agenda, t.agendaIndex)
		s.wakeAt(at)
	}
}

// RingAt is when the Step's Transfer needs Ring. It is zero if the Transfer is idle or has joined.
func (s *Step) RingAt() time.Duration {
	if t := s.transfer; !t.isJoined && len(t.jobs) > 0 && t.due != never {
		return t.due
	}
	return 0
}

// Ring has the Step's Transfer join the Machine, if an answer is late.
func (s *Step) Ring() {
	t := s.transfer
	if t.isJoined {
		return
	}
	t.due = never
	if late := s.appendLate(nil, t); len(late) > 0 {
		s.join(t)
		s.dueAt(t, s.now)
	}
}

// Tick deals with the answers that are late. It looks only at the Transfers that are due.
func (s *Step) Tick() {
	var late []*job
	for len(s.agenda) > 0 && s.agenda[0].due <= s.now {
		t := s.agenda[0]
		t.due = never
		heap.Fix(&s.agenda, 0)
		late = s.appendLate(late, t)
		s.countLongLate(t, t.waitedLong(s.now))
	}
	s.restsUntil = s.now + min(time.Duration(s.longLateJobs)*restPerLateJob, reportGap/2)
	s.wake = 0
	if len(s.agenda) > 0 {
		s.wakeAt(s.agenda[0].due)
	}
	slices.SortFunc(late, func(a, b *job) int { return cmp.Or(cmp.Compare(a.rec.Version, b.rec.Version), a.chunk-b.chunk) })
	for _, j := range late {
		s.giveUpIfMisled(j)
		for i := range j.attempts {
			if a := &j.attempts[i]; a.open && a.due <= s.now {
				s.overdue(j, i)
			}
		}
	}
	s.last = ""
	s.report()
}

// appendLate adds the jobs of which any time has come, and makes their Transfer due at the first that has not.
func (s *Step) appendLate(late []*job, t *Transfer) []*job {
	for _, j := range t.jobs {
		isLate := false
		check := func(due time.Duration) {
			if due > s.now {
				s.dueAt(t, due)
			} else {
				isLate = true
			}
		}
		check(j.givesUpAt())
		for i := range j.attempts {
			if a := &j.attempts[i]; a.open {
				check(a.due)
			}
		}
		if isLate {
			late = append(late, j)
		}
	}
	return late
}

// waitedLong counts the jobs that were first asked for leadWait ago.
func (t *Transfer) waitedLong(now time.Duration) (jobs int) {
	for _, j := range t.jobs {
		if len(j.attempts) > 0 && now-j.attempts[0].sent >= leadWait {
			jobs++
		}
	}
	return jobs
}

func (m *Machine) countLongLate(t *Transfer, jobs int) {
	m.longLateJobs += jobs - t.longLateJobs
	t.longLateJobs = jobs
}
