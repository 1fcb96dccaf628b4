package machine

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// maxPointedInSearch is how many of the sources that others have named a search asks. The first are the waiter's own, and the holders' successors.
const maxPointedInSearch = 8

// strand has a search made for a job that has no source left. One at a time serves all of a version's jobs.
func (s *Step) strand(j *job) {
	needed := slices.ContainsFunc(j.waiters, func(w waiter) bool { return !w.optional })
	s.dismiss(j, ErrNoSource, func(w waiter) bool {
		_, isRelay := w.who.(Relay)
		return isRelay || w.optional
	})
	j.stranded = true
	j.misled = j.found
	s.dueAt(j.Transfer, j.givesUpAt())
	if !needed {
		s.end(j)
	} else if j.searching == 0 {
		j.searching = s.now
		search := Search{Record: j.rec, Chunk: j.near, Failed: s.failedBy(j), began: s.now}
		for _, source := range j.pointed[:min(len(j.pointed), maxPointedInSearch)] {
			search.Pointed = append(search.Pointed, source.Box)
		}
		s.out.Searches = append(s.out.Searches, search)
	}
}

// failedBy lists the boxes that seem to be running and have not sent a job's chunk, though they never said that they lack it, or a search found them.
func (s *Step) failedBy(j *job) (boxes []roster.Box) {
	for _, a := range j.attempts {
		isExcused := a.Role == Lead || a.Role == Feeder || a.refused && !j.found || s.view.Contact(a.Box).Suspect
		if !isExcused && !slices.Contains(boxes, a.Box) {
			boxes = append(boxes, a.Box)
		}
	}
	return boxes
}

// givesUpAt is when a job's first waiter is refused, if ever. Only a read that has been misled has such
// a limit: a box that keeps claiming a copy could otherwise hold it for minutes. A transfer goes on while any of it moves.
func (j *job) givesUpAt() time.Duration {
	switch {
	case !j.misled || j.priority == Background || len(j.waiters) == 0:
		return never
	case j.priority == Start:
		return j.waiters[0].since + j.patienceIfMisled()
	}
	return max(j.waiters[0].since, j.progressed) + j.patienceIfMisled()
}

func (j *job) patienceIfMisled() time.Duration {
	if j.priority == Start {
		return misledPatience
	}
	return stalledPatience
}

// giveUpIfMisled refuses the waiters whose time has come, unless the box itself may be what is late.
func (s *Step) giveUpIfMisled(j *job) {
	switch {
	case j.ended || j.givesUpAt() > s.now:
	case s.view.Starved():
		s.dueAt(j.Transfer, s.now+reportGap)
	default:
		s.fail(j, ErrWithheld, s.now-j.patienceIfMisled())
		s.dueAt(j.Transfer, j.givesUpAt())
	}
}

// Found takes the outcome of a Search: boxes that have just said that they have the chunk, or why there are none.
func (s *Step) Found(search Search, sources []Source, err error) {
	t := s.transfer
	if t.searching != search.began {
		return
	}
	t.searching = 0
	t.known.forget()
	for _, j := range slices.Clone(t.jobs) {
		if !j.stranded || j.asking() || j.ended { // the end of the ChunkHashes ends the chunks that waited for them
			continue
		}
		s.unqueue(j)
		if len(sources) > 0 {
			j.found = true
			// It has spoken just now, whatever it said or failed to say before.
			s.proceed(j, sources[len(j.attempts)%len(sources)], true)
			continue
		}
		s.fail(j, err, search.began)
		if !j.ended {
			s.queue(j)
		}
	}
	s.last = ""
}
