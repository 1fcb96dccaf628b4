package machine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// maxAttempts ends a job. It is enough to be referred to the bottom of a tree of 500 sites.
	maxAttempts = 32
	// misledPatience is as long as a read is ever held for a client who has not asked to wait.
	misledPatience = 10 * time.Second
	// stalledPatience is how long a transfer that has been misled may go with no bytes, before it
	// is broken off. It outlasts the longest queue on an uplink.
	stalledPatience = 2 * misledPatience
	// slack is how late an answer may be, beyond twice what it should take, before anything is done
	// about it.
	slack = 10 * time.Millisecond
	// lostAfter is how long a box that is running gets before it is given up on. The request or the
	// answer may have gone down with a connection.
	lostAfter = 5 * time.Second
	// renewAfter is how often a lead is told that a chunk is still wanted, so that it doesn't take
	// the asker to have given up.
	renewAfter = time.Second
	// stalledAfter is how long another site's box may send nothing of a request before it is
	// replaced, whatever the budget for hedges.
	stalledAfter = 1200 * time.Millisecond
	// ignoredFor is how long a box that has let a request go unanswered is asked last, unless it
	// answers meanwhile. It may have a disk that hangs, and no probe would show that.
	ignoredFor = time.Minute
	// leadWait is how long a lead may take over its own source, which it hedges by itself. No
	// source is expected to take longer.
	leadWait = 500 * time.Millisecond
	// A lead whose service time is over longestMateService is not waited for like that, since the
	// delay is its own.
	longestMateService = 40 * time.Millisecond
	// Each chunk that comes pays for hedgeShare of a hedge or a retry. When everything is late
	// because the box or its uplink is overloaded, asking twice would keep it late. hedgeBurst
	// covers the reads that one bad moment holds up.
	hedgeShare = 0.04
	hedgeBurst = 24
	// A Tick looks at every job, and every late job asks for Ticks. So that thousands don't keep a
	// box too busy to end them, the next waits restPerLateJob for each that is long overdue.
	restPerLateJob = 100 * time.Microsecond
	// A box that has waited over slack for its processor allows each answer lagTurns such waits, up to
	// renewAfter. The answer has as many on its way through the site, whose other boxes are often as late.
	lagTurns = 4
	// switchCost must be saved by taking a read's next chunk from another box, since that is
	// another request.
	switchCost = 2 * time.Millisecond
	// referrerCost puts a box that has pointed elsewhere behind those that it pointed to.
	referrerCost = 200 * time.Millisecond
	// After maxStartDetours requests for a start, such a box comes first instead.
	maxStartDetours = 6
)

// patience is how long a request of this priority may be overtaken by more urgent ones. It is
// bounded, so none starves. What is wanted soon waits no longer than the rest of a read,
// since a range that comes late is a miss.
func (p Priority) patience() time.Duration {
	return [...]time.Duration{0, 100 * time.Millisecond, 100 * time.Millisecond, time.Second, 5 * time.Second}[p]
}

// turnOf gives a job its place among those that wait for the uplink.
func (m *Machine) turnOf(j *job, now time.Duration) time.Duration {
	turn := now + j.priority.patience()
	if !j.overtakes {
		return turn
	}
	first := slices.IndexFunc(m.held, func(other *job) bool { return other.priority > j.priority })
	if first < 0 {
		return turn
	}
	return min(turn, m.held[first].turn-1)
}

var errBusy = object.Refuse(object.NotNow, "the boxes that have it are too busy; try again")

// ErrWithheld ends a wait for a chunk that boxes keep saying that they have, and don't send.
var ErrWithheld = object.Refuse(object.NotNow, "the boxes that say that they have it don't send it; try again, or try another box")

// An attempt is one request to one source.
type attempt struct {
	Source
	sent, renewed, due time.Duration
	open, refused      bool
	isPaidHedge        bool
	isTurnedBack       bool   // because the box is short of CPU
	flight             flight // for another site
}

// asking reports whether a job has a request out, or has its bytes already.
func (j *job) asking() bool {
	return j.early != nil || slices.ContainsFunc(j.attempts, func(a attempt) bool { return a.open })
}

func (m *Machine) close(j *job, a *attempt) {
	if a.open && a.usesUplink() {
		m.uplink.ended(a.flight)
	}
	a.open = false
}

func (m *Machine) queue(j *job) {
	if !j.queued {
		j.queued = true
		m.ready = append(m.ready, j)
	}
}

func (m *Machine) unqueue(j *job) {
	if j.queued {
		is := func(other *job) bool { return other == j }
		j.queued = false
		m.ready = slices.DeleteFunc(m.ready, is)
		m.held = slices.DeleteFunc(m.held, is)
		m.ration.waiting = slices.DeleteFunc(m.ration.waiting, is)
	}
}

// A chooser picks sources for the jobs of one Flush.
type chooser struct {
	*Machine
	now time.Duration
	// The last look-up, which the rest of a piece can use too.
	piece   object.Piece
	sources []Source
	last    roster.Box
}

// launch asks for whatever is ready, and for as much of what is held as the uplink has room for.
func (m *Machine) launch(now time.Duration) {
	c := chooser{Machine: m, now: now}
	for len(m.ready) > 0 {
		j := m.ready[0]
		m.ready = m.ready[1:]
		from, ok := c.choose(j)
		if ok && from.usesUplink() && c.isRationed(j) {
			m.ration.add(j, from)
		} else if ok && from.usesUplink() && j.priority != Start && len(j.waiters) > 0 {
			j.turn = m.turnOf(j, now)
			at, _ := slices.BinarySearchFunc(m.held, j.turn+1, func(other *job, turn time.Duration) int { return int(other.turn - turn) })
			m.held = slices.Insert(m.held, at, j)
		} else {
			c.proceed(j, from, ok)
		}
	}
	c.releaseRation()
	c.release()
}

// dropLostRelays ends the waits of boxes that have given this one up by now. They can't call a
// request off, so without this the queue would keep all that was read ahead for riders who have
// left, in front of those who haven't.
func (m *Machine) dropLostRelays(j *job, now time.Duration) {
	j.waiters = slices.DeleteFunc(j.waiters, func(w waiter) bool { return w.hasGivenUp(now) })
}

// hasGivenUp reports whether a waiter is another box, whose request has not been renewed in time.
// A box renews one only while a read awaits it, so that is how a read's end reaches its lead.
func (w waiter) hasGivenUp(now time.Duration) bool {
	_, isRelay := w.who.(Relay)
	return isRelay && now-w.renewed >= lostAfter
}

// isAwaited reports whether anyone still wants a job's chunk, so that it is worth another request.
func (j *job) isAwaited(now time.Duration) bool {
	return slices.ContainsFunc(j.waiters, func(w waiter) bool { return !w.hasGivenUp(now) })
}

func (c *chooser) proceed(j *job, from Source, ok bool) {
	j.queued = false
	j.stranded = false
	switch {
	case j.asking():
	case len(j.waiters) == 0:
		c.end(j)
	case len(j.attempts) >= maxAttempts && j.misled:
		c.fail(j, ErrWithheld, c.now)
	case len(j.attempts) >= maxAttempts:
		c.fail(j, errBusy, c.now)
	case ok:
		c.ask(j, from)
	default:
		c.strand(j, c.now)
	}
}

// choose finds the source to try next: the first site-mate or Feeder that isn't slow, or else
// whichever box should answer soonest. A trusted holder is asked once the others are late.
func (c *chooser) choose(j *job) (best Source, ok bool) {
	best, ok = c.chooseAmong(j, func(Source) bool { return true })
	if !c.isFloorLate(j, best, ok) {
		return best, ok
	}
	if trusted, hasOne := c.chooseTrustedHolder(j); hasOne {
		return trusted, true
	}
	return best, ok
}

// chooseAmong is choose, of the sources that are allowed.
func (c *chooser) chooseAmong(j *job, isAllowed func(Source) bool) (best Source, ok bool) {
	if piece := j.rec.PieceOf(j.near); piece != c.piece {
		c.piece = piece
		c.sources = c.view.Sources(j.rec, j.near)
	}
	var soonest time.Duration
	for _, list := range [...][]Source{j.pointed, c.sources} {
		for _, s := range list {
			if j.tried(s) || s.Role == Lead && j.direct || !isAllowed(s) {
				continue
			}
			contact := c.view.Contact(s.Box)
			if contact.Suspect {
				continue
			}
			isLastResort := contact.Slow || c.ignores(s.Box)
			if !s.usesUplink() && !isLastResort {
				return s, true
			}
			wait := s.Setup + c.uplink.expect(s, j.bytes(), c.now)
			if c.ignores(s.Box) {
				wait += lostAfter
			} else if contact.Slow {
				wait += min(leadWait+contact.Service, lostAfter)
			}
			if s.Answered {
				wait -= stalledAfter // which is what it costs to find out that another doesn't
			}
			if s.Role == NoReferral && j.priority == Start && len(j.attempts) >= maxStartDetours {
				wait -= referrerCost
			} else if s.Role == NoReferral {
				wait += referrerCost
			} else if s.Box != c.last {
				wait += switchCost
			}
			if !ok || wait < soonest {
				best = s
				soonest = wait
				ok = true
			}
		}
	}
	return best, ok
}

func (c *chooser) ignores(box roster.Box) bool {
	at, ok := c.ignoredBy[box]
	return ok && c.now-at < ignoredFor
}

// noteIgnored remembers a box that is running and has not answered. A site-mate that has sent other
// chunks meanwhile is only busy.
func (c *chooser) noteIgnored(a *attempt) {
	maps.DeleteFunc(c.ignoredBy, func(box roster.Box, _ time.Duration) bool { return !c.ignores(box) })
	if !c.ignores(a.Box) && !c.view.Contact(a.Box).Suspect && !c.view.Starved() && !(a.Mate && c.senders[a.Box] > a.sent) {
		c.ignoredBy[a.Box] = c.now
	}
}

// noteOvertaken remembers the other sites' boxes that a later request has beaten. One that was only
// late clears itself when its answer comes. One that sends nothing would otherwise stay the first
// choice, and use up the hedges.
//
// When a hedge wins, all of the job's are given back, since the delay was not this box's or its uplink's.
func (c *chooser) noteOvertaken(j *job, winner *attempt) {
	hasWon := j.asking() && len(c.ration.waiting) == 0
	for i := range j.attempts {
		if a := &j.attempts[i]; hasWon && a.sent <= winner.sent {
			c.refund(a)
		}
	}
	for i := range j.attempts {
		if a := &j.attempts[i]; a.open && !a.Mate && a.sent < winner.sent {
			c.noteIgnored(a)
		}
	}
	if winner.IsKept {
		c.giveUpIgnored(j)
	}
}

func (m *Machine) refund(a *attempt) {
	if a.isPaidHedge {
		a.isPaidHedge = false
		m.hedges = max(0, m.hedges-1)
	}
}

// isMute reports whether a box has been silent for too long to be merely late, while others have
// answered.
func (c *chooser) isMute(box roster.Box) bool {
	return c.ignores(box) && c.now-c.ignoredBy[box] >= leadWait
}

// tried reports whether a source need not be asked again. One that referred this box elsewhere may
// be asked once more, with the role NoReferral, which forbids another referral. A Feeder in another
// site has not been asked at all.
func (j *job) tried(s Source) bool {
	return slices.ContainsFunc(j.attempts, func(a attempt) bool {
		mayRepeat := !a.open && a.Role != s.Role && (s.Role == NoReferral || a.Role == Feeder && !a.Mate)
		return a.Box == s.Box && !mayRepeat
	})
}

func (c *chooser) ask(j *job, from Source) {
	a := attempt{Source: from, sent: c.now, renewed: c.now, open: true}
	expected := from.RTT
	if from.fetchesForUs() {
		expected += slack // it may be fetching, and a probe costs more than the rare wait for one that has stopped
	} else if from.Role == Feeder {
		// Its chunks come in order, and no later than they would if all were asked for now.
		expected = c.uplink.expect(from, (j.near+1)*object.ChunkBytes, c.now)
	} else if !from.Mate {
		expected = from.Setup + c.uplink.expect(from, j.bytes(), c.now) + seconds(c.uplink.delay)
		a.flight = c.uplink.asked(from, j.bytes(), c.now)
		a.flight.isGuess = j.isGuess()
		a.flight.hadBacklog = len(c.held) > 0
		c.book(j, from)
		c.wakeAt(c.now + reportGap)
	}
	a.due = c.now + 2*min(expected, leadWait) + slack + j.priority.patience() + c.ownDelay
	c.wakeAt(a.due)
	j.attempts = append(j.attempts, a)
	c.last = from.Box
	c.send(j, from)
}

// NoteLag takes how long work has lately waited to run at this box. Call it before each Flush.
func (m *Machine) NoteLag(lag time.Duration) {
	m.ownDelay = min(lagTurns*max(0, lag-slack), renewAfter)
}

func (c *chooser) send(j *job, to Source) {
	c.out.Asks = append(c.out.Asks, Ask{To: to, Version: j.rec.Version, Chunk: j.chunk, Near: j.near, Priority: j.priority})
}

// wakeAt asks for a Tick by then, unless t is zero.
func (m *Machine) wakeAt(t time.Duration) {
	if t != 0 && (m.out.Wake == 0 || t < m.out.Wake) {
		m.out.Wake = max(t, m.restsUntil)
	}
}

// Tick deals with the answers that are late.
func (m *Machine) Tick(now time.Duration) {
	var late []*job
	var rest time.Duration
	m.out.Wake = 0
	m.restsUntil = now
	for _, v := range m.versions {
		for _, j := range v.jobs {
			if m.isLate(j, now) {
				late = append(late, j)
			}
			if len(j.attempts) > 0 && now-j.attempts[0].sent >= leadWait {
				rest += restPerLateJob
			}
		}
	}
	m.restsUntil = now + min(rest, reportGap/2)
	if m.out.Wake != 0 {
		m.out.Wake = max(m.out.Wake, m.restsUntil)
	}
	// No decision may depend on a map's order.
	slices.SortFunc(late, func(a, b *job) int { return cmp.Or(cmp.Compare(a.rec.Version, b.rec.Version), a.chunk-b.chunk) })
	c := chooser{Machine: m, now: now}
	for _, j := range late {
		if at := j.givesUpAt(); at != 0 && at <= now && !j.ended && !m.view.Starved() {
			m.fail(j, ErrWithheld, now-j.patienceIfMisled())
			m.wakeAt(j.givesUpAt())
		}
		if j.ended {
			continue
		}
		for i := range j.attempts {
			if a := &j.attempts[i]; a.open && a.due <= now {
				c.overdue(j, i)
			}
		}
	}
	m.report(now)
}

// isLate reports whether any of a job's times has come, and asks to be woken for the others.
func (m *Machine) isLate(j *job, now time.Duration) (late bool) {
	check := func(due time.Duration) {
		if due > now {
			m.wakeAt(due)
		} else if due != 0 {
			late = true
		}
	}
	check(j.givesUpAt())
	for _, a := range j.attempts {
		if a.open {
			check(a.due)
		}
	}
	return late
}

// overdue gives up on a box that has stopped. One that is only slow is probed, and hedged if the
// budget allows.
func (c *chooser) overdue(j *job, i int) {
	a := &j.attempts[i]
	waited := c.now - a.sent
	if c.isLost(j, a) {
		if !c.view.Contact(a.Box).Suspect { // so the retry may only double a request that is late
			c.hedges = max(c.hedges, min(c.hedges+1, hedgeBurst))
		}
		c.dropLostRelays(j, c.now)
		c.noteIgnored(a)
		c.close(j, a)
		c.queue(j)
		return
	}
	a.due = c.now + min(max(slack, waited/2), renewAfter)
	if a.fetchesForUs() && len(j.waiters) > 0 && c.now-a.renewed >= renewAfter {
		a.renewed = c.now
		c.send(j, a.Source)
	}
	c.wakeAt(a.due)
	if !slices.Contains(c.out.Probes, a.Box) {
		c.out.Probes = append(c.out.Probes, a.Box)
	}
	isLatest := !slices.ContainsFunc(j.attempts[i+1:], func(later attempt) bool { return later.open })
	if j.priority <= Soon && j.isAwaited(c.now) && j.early == nil && isLatest {
		c.hedge(j, a)
	}
}

// hedge asks another source, if the budget allows. To replace a box that sends nothing adds nothing
// to the uplink's load, so that needs no budget. The box is at fault if much later requests have
// been answered. If none has been made, one trial in each lostAfter finds out. That is made in a
// queue too, until a second box is seen to be as slow: one that sends slowly looks like a thin
// uplink.
func (c *chooser) hedge(j *job, late *attempt) {
	isStalled := !late.Mate && c.now-late.sent >= stalledAfter && !c.view.Starved()
	contact := c.view.Contact(late.Box)
	isQueued := c.queued(j, late) && !(late.Mate && contact.Service > longestMateService)
	isFree := !isQueued && (contact.Slow || c.isMute(late.Box) || isStalled && c.isOvertaken(late))
	isPaid := !isFree && !isQueued && c.hedges < hedgeBurst
	isTrial := !isFree && !isPaid && isStalled && c.now >= c.nextTrial && !(isQueued && isRecent(c.flow.sharedAt, c.now))
	if !isFree && !isPaid && !isTrial {
		return
	}
	from, ok := c.choose(j)
	switch {
	case ok && !c.mayAskAgain(j, late):
		return
	case ok && (isPaid || !c.ignores(from.Box) && (isStalled || !c.view.Contact(from.Box).Slow)):
		c.Stats.Hedges++
		c.hurryRestOfStart(j, *late)
		c.ask(j, from)
		j.attempts[len(j.attempts)-1].isPaidHedge = isPaid
	case isStalled && !isQueued && !j.found:
		// Every source has been asked, perhaps through a relay that passes nothing on. A search
		// asks the boxes themselves.
		for i := range j.attempts {
			c.close(j, &j.attempts[i])
		}
		c.queue(j)
	default:
		return
	}
	if isPaid {
		c.hedges++
	}
	if isTrial {
		c.nextTrial = c.now + lostAfter
	}
}

// hurryRestOfStart makes overdue the chunks that were asked for together with one that is being hedged. A reader needs all of a start.
func (c *chooser) hurryRestOfStart(j *job, late attempt) {
	for _, other := range j.jobs {
		if j.priority != Start || other.priority != Start || other == j || len(other.attempts) == 0 {
			continue
		}
		if a := &other.attempts[len(other.attempts)-1]; a.open && a.Box == late.Box && a.sent == late.sent {
			a.due = c.now
			c.wakeAt(c.now)
		}
	}
}
