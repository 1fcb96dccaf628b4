package machine

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// overdue gives up on a box that has stopped. One that is only slow is probed, and hedged if the
// budget allows.
func (s *Step) overdue(j *job, i int) {
	a := &j.attempts[i]
	waited := s.now - a.sent
	if s.isLost(j, a) {
		if !s.view.Contact(a.Box).Suspect { // so the retry may only double a request that is late
			s.hedges.add(min(1, max(0, hedgeBurst-s.hedges.spent())))
		}
		j.dropLostRelays(s.now)
		s.noteIgnored(a)
		s.close(a)
		s.queue(j)
		return
	}
	a.due = s.now + min(max(slack, waited/2), renewAfter)
	if a.fetchesForUs() && len(j.waiters) > 0 && s.now-a.renewed >= renewAfter {
		a.renewed = s.now
		s.out.Asks = append(s.out.Asks, j.askOf(a.Source))
	}
	s.dueAt(j.Transfer, a.due)
	if !slices.Contains(s.out.Probes, a.Box) {
		s.out.Probes = append(s.out.Probes, a.Box)
	}
	isLatest := !slices.ContainsFunc(j.attempts[i+1:], func(later attempt) bool { return later.open })
	if j.priority <= Soon && j.isAwaited(s.now) && j.early == nil && isLatest {
		s.hedge(j, a)
	}
}

// hedge asks another source, if the budget allows. To replace a box that sends nothing adds nothing
// to the uplink's load, so that needs no budget. The box is at fault if much later requests have
// been answered. If none has been made, one trial in each lostAfter finds out. That is made in a
// queue too, until a second box is seen to be as slow: one that sends slowly looks like a thin
// uplink.
func (s *Step) hedge(j *job, late *attempt) {
	isStalled := !late.Mate && s.now-late.sent >= stalledAfter && !s.view.Starved()
	contact := s.view.Contact(late.Box)
	isQueued := s.queued(j, late) && !(late.Mate && contact.Service > longestMateService)
	isFree := !isQueued && (contact.Slow || s.isMute(late.Box) || isStalled && s.isOvertaken(late))
	isPaid := !isFree && !isQueued && s.hedges.spent() < hedgeBurst
	isTrial := !isFree && !isPaid && isStalled && s.now >= s.nextTrial && !(isQueued && isRecent(s.flow.sharedAt, s.now))
	if !isFree && !isPaid && !isTrial {
		return
	}
	from, ok := s.choose(j)
	switch {
	case ok && !s.mayAskAgain(j, late):
		return
	case ok && (isPaid || !s.ignores(from.Box) && (isStalled || !s.view.Contact(from.Box).Slow)):
		s.counts.hedges.Add(1)
		s.hurryRestOfStart(j, *late)
		s.ask(j, from)
		j.attempts[len(j.attempts)-1].isPaidHedge = isPaid
	case isStalled && !isQueued && !j.found:
		// Every source has been asked, perhaps through a relay that passes nothing on. A search
		// asks the boxes themselves.
		for i := range j.attempts {
			s.close(&j.attempts[i])
		}
		s.queue(j)
	default:
		return
	}
	if isPaid {
		s.hedges.add(1)
	}
	if isTrial {
		s.nextTrial = s.now + lostAfter
	}
}

// hurryRestOfStart makes overdue the chunks that were asked for together with one that is being hedged. A reader needs all of a start.
func (s *Step) hurryRestOfStart(j *job, late attempt) {
	for _, other := range j.jobs {
		if j.priority != Start || other.priority != Start || other == j || len(other.attempts) == 0 {
			continue
		}
		if a := &other.attempts[len(other.attempts)-1]; a.open && a.Box == late.Box && a.sent == late.sent {
			a.due = s.now
			s.dueAt(j.Transfer, s.now)
		}
	}
}

func (s *Step) ignores(box roster.Box) bool {
	at := s.dealingsWith(box).ignoredAt.get()
	return at != 0 && s.now-at < ignoredFor
}

// noteIgnored remembers a box that is running and has not answered. A site-mate that has sent other
// chunks meanwhile is only busy.
func (s *Step) noteIgnored(a *attempt) {
	d := s.dealingsWith(a.Box)
	if !s.ignores(a.Box) && !s.view.Contact(a.Box).Suspect && !s.view.Starved() && !(a.Mate && d.sentAt.get() > a.sent) {
		d.ignoredAt.set(s.now)
	}
}

// noteOvertaken remembers the other sites' boxes that a later request has beaten. One that was only
// late clears itself when its answer comes. One that sends nothing would otherwise stay the first
// choice, and use up the hedges.
//
// When a hedge wins, all of the job's are given back, since the delay was not this box's or its uplink's.
func (s *Step) noteOvertaken(j *job, winner *attempt) {
	hasWon := j.asking() && len(s.ration.waiting) == 0
	for i := range j.attempts {
		if a := &j.attempts[i]; hasWon && a.sent <= winner.sent {
			s.refund(a)
		}
	}
	for i := range j.attempts {
		if a := &j.attempts[i]; a.open && !a.Mate && a.sent < winner.sent {
			s.noteIgnored(a)
		}
	}
	if winner.IsKept {
		s.giveUpIgnored(j)
	}
}

func (s *Step) refund(a *attempt) {
	if a.isPaidHedge {
		a.isPaidHedge = false
		s.hedges.add(-1)
	}
}

// isMute reports whether a box has been silent for too long to be merely late, while others have
// answered.
func (s *Step) isMute(box roster.Box) bool {
	return s.ignores(box) && s.now-s.dealingsWith(box).ignoredAt.get() >= leadWait
}
