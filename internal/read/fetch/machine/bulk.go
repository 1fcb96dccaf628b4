package machine

import (
	"slices"
	"time"
)

// A site's boxes share one uplink. A box tells the others when bulk that it has asked for will hold
// the link, and fits its own into the gaps. Guesses fall evenly on the boxes, so those need no
// word: each box keeps to its part of the link. A start is not held back. It finds the way clear
// because bulk builds little queue, and because while starts are likely, prefetches leave half of the link idle.

const (
	// Starts are likely for startMemory after the last that the box asked for.
	startMemory = 2 * time.Second
	// prefetchShare of the link is the most that prefetches take meanwhile.
	prefetchShare = 0.5
	// choiceLife is how long a held job's source is not chosen again.
	choiceLife = 100 * time.Millisecond
	// longestBooking bounds what one Booking may claim.
	longestBooking = 250 * time.Millisecond
	// A second source is allowed coldTrips, since its connection may have yet to open up, and the reader waits for the last chunk.
	coldTrips = 2
	// wirePerNotice is the least of the uplink's time that is worth telling one site-mate of. A notice
	// costs two quiet boxes a tenth of that in CPU. So a site of any size sends at most about 500 such
	// notices a second, when its uplink is full.
	wirePerNotice = 2 * time.Millisecond
	// usualTurn is how much of the link's time a box books at once, if it has that much to ask for.
	usualTurn = 20 * time.Millisecond
	// sharingMemory is how long a site-mate's Booking shows that it has bulk to fetch.
	sharingMemory = 100 * time.Millisecond
	// alongQueue is the longest that a job may find ahead of it, if that saves a request. Most of it is its own read's start.
	alongQueue = 2 * ownQueue
	// guessBurst is how much of the link's time guesses may take at once.
	guessBurst = ownQueue * 3 / 4
	// maxPassedOver bounds the versions that one event looks beyond, for a job whose source has room.
	maxPassedOver = 8
)

// A Booking tells site-mates that answers will begin to come after a round trip, and hold the
// uplink for so long.
type Booking struct {
	RTT, Wire time.Duration
	// IsSoon is set if they are only wanted soon, and so count toward the site's prefetchShare.
	IsSoon bool
}

// A siteBudget is what the whole site has asked of the uplink.
type siteBudget struct {
	booked timetable
	// turnLeft is what the box has booked and not yet asked for, until turnLapses.
	turnLeft, turnLapses time.Duration
	// Site-mates are taken to want the link too until sharedUntil. Otherwise they are told of no turn before nextReminder.
	sharedUntil, nextReminder time.Duration
	// paidAt is when the box's share of the link will have paid for its prefetches, by priority.
	paidAt [Background + 1]time.Duration
	// guessedAt is when the box last asked for a guess.
	guessedAt time.Duration
	// blocked has the held job that last found no room, by priority.
	blocked [Background + 1]choice
}

// A choice is the source that a job was given, and when.
type choice struct {
	job  *job
	from Source
	at   time.Duration
}

// Booked takes a site-mate's Booking.
func (m *Machine) Booked(b Booking, now time.Duration) {
	m.site.sharedUntil = now + sharingMemory
	m.site.enter(b, now)
	if b.IsSoon {
		m.charge(Soon, min(b.Wire, longestBooking), now)
	}
}

func (s *siteBudget) enter(b Booking, now time.Duration) {
	at := now + min(b.RTT, longestBooking)
	if room := longestBooking - s.booked.queue(at, 0); room > 0 {
		s.booked.book(at, min(b.Wire, room), now)
	}
}

// isGuess reports whether a job is a prefetch that is in no hurry.
func (j *job) isGuess() bool {
	return j.priority == Background && !slices.ContainsFunc(j.waiters, func(w waiter) bool { return !w.optional })
}

// book counts a request to another site, and has the site-mates told if it is bulk.
func (s *Step) book(j *job, from Source) {
	// The box's own is a little short, so that one that is alone finds out if the link is faster.
	s.site.enter(Booking{RTT: from.RTT, Wire: s.uplink.wire(j.bytes())}, s.now)
	wire := seconds(float64(j.bytes()) / s.uplink.speed)
	if j.isGuess() {
		s.site.guessedAt = s.now
		s.charge(j.priority, seconds(wire.Seconds()*float64(s.view.BoxesInSite())/s.uplink.guessGain()), s.now)
		return
	}
	if j.priority.isPrefetch() {
		s.charge(j.priority, wire, s.now)
	}
	if j.priority != Start {
		s.takeTurn(from, wire, j.priority == Soon)
	} else if j.chunk != ChunkHashes {
		j.startedAt = s.now
	}
}

// takeTurn spends so much of the link's time, of what the site-mates have been told of. If too little is left it tells them
// of a new turn, with as much of the bulk that is held as fits. So one notice covers several requests.
func (s *Step) takeTurn(from Source, wire time.Duration, isSoon bool) {
	if s.site.turnLeft >= wire && s.now < s.site.turnLapses {
		s.site.turnLeft -= wire
		return
	}
	least := wirePerNotice * time.Duration(s.view.BoxesInSite())
	turn := wire
	for _, j := range s.held {
		if turn >= max(least, usualTurn) {
			break
		}
		if !j.isGuess() {
			turn += seconds(float64(j.bytes()) / s.uplink.speed)
		}
	}
	s.site.turnLeft = turn - wire
	s.site.turnLapses = s.now + longestBooking
	// A box that has the link to itself says so only now and then. A site-mate that joins it says so at once.
	if turn >= least && (s.now < s.site.sharedUntil || s.now >= s.site.nextReminder) {
		s.site.nextReminder = s.now + sharingMemory
		s.out.Bookings = append(s.out.Bookings, Booking{RTT: from.RTT, Wire: turn, IsSoon: isSoon})
	}
}

// charge puts off the next prefetch of a priority, by so much of the link's time over the share that prefetches may take.
func (m *Machine) charge(p Priority, wire, now time.Duration) {
	share := probeGain
	if now < m.startsUntil.get() {
		share = prefetchShare
	}
	m.site.paidAt[p] = min(max(m.site.paidAt[p], now)+seconds(wire.Seconds()/share), now+p.patience())
}

func (p Priority) isPrefetch() bool { return p == Soon || p == Background }

// siteWait is how long until the site's budget has room for a job, if a reader's may join a queue
// so long. A prefetch joins next to none. No job gives way beyond its turn, so a site-mate that books too
// much can delay it only that long.
func (s *Step) siteWait(j *job, from Source, queue time.Duration) time.Duration {
	if slices.ContainsFunc(j.attempts, func(a attempt) bool { return a.usesUplink() }) { // it has had its turn
		return 0
	}
	ahead := s.site.booked.queue(s.now+from.RTT, s.uplink.wire(j.bytes()))
	wait := ahead - queue
	if j.priority.isPrefetch() && queue < alongQueue { // a guess that goes along is paid for afterwards
		wait = max(ahead, s.site.paidAt[j.priority]-s.now) - queue/3
	}
	return min(wait, j.turn-s.now)
}

// release asks for as much of what is held as there is room for. It waits for half the queue to clear and then fills it, so that
// requests are few. A prefetch that must wait holds up no read, and a version whose sources are all busy holds up no other.
func (s *Step) release() {
	var passed []*Transfer
	var isWaiting [Background + 1]bool
	isWaiting[Soon] = len(s.ration.waiting) > 0
	isWaiting[Background] = isWaiting[Soon]
	for at, queue := 0, ownQueue/2; at < len(s.held) && len(passed) < maxPassedOver; {
		j := s.held[at]
		givesWay := j.priority == Soon || j.isGuess()
		if slices.Contains(passed, j.Transfer) || givesWay && isWaiting[j.priority] {
			at++
			continue
		}
		switch s.tryHeld(at, queue) {
		case released:
			queue = ownQueue
		case noSourceHasRoom:
			passed = append(passed, j.Transfer)
		case uplinkIsFull:
			if !givesWay {
				return
			}
			isWaiting[j.priority] = true
		}
	}
}

// A verdict is what became of a held job.
type verdict int

const (
	released verdict = iota
	uplinkIsFull
	noSourceHasRoom
)

// tryHeld lets the job at a place among the held go on, if it would find no more than queue ahead of it.
func (s *Step) tryHeld(at int, queue time.Duration) verdict {
	j := s.held[at]
	j.dropLostRelays(s.now)
	if s.goesAlong(j) {
		queue = alongQueue
	}
	if s.isStillBlocked(j, queue) {
		return uplinkIsFull
	}
	s.site.blocked[j.priority] = choice{}
	from, ok := s.choose(j)
	ok = ok && len(j.waiters) > 0
	if ok && from.usesUplink() {
		hasSource := s.hasPathRoom(j, from, queue)
		if !hasSource {
			from, hasSource = s.secondSource(j, from)
		}
		if !s.hasRoom(j, from, queue) {
			s.site.blocked[j.priority] = choice{job: j, from: from, at: s.now}
			return uplinkIsFull
		}
		if !hasSource {
			return noSourceHasRoom
		}
	}
	s.held = slices.Delete(s.held, at, at+1)
	s.proceed(j, from, ok)
	return released
}

// goesAlong reports whether a job should leave with a request that has just been made, and so save another. The rest of a read
// does if all of it is short, and a guess if that makes only a short burst of guesses. Neither does while a site-mate wants the link.
func (s *Step) goesAlong(j *job) bool {
	fits := func(bytes int, wire time.Duration) bool { return seconds(float64(bytes)/s.uplink.speed) <= wire }
	switch {
	case s.now < s.site.sharedUntil:
		return false
	case j.isGuess():
		return s.site.guessedAt == s.now && fits(s.uplink.batched(s.now)+j.bytes(), guessBurst)
	}
	return j.priority == Rest && j.startedAt == s.now && fits(j.unaskedBytes(), ownQueue)
}

func (t *Transfer) unaskedBytes() (bytes int) {
	for _, j := range t.jobs {
		if j.place != nowhere {
			bytes += j.bytes()
		}
	}
	return bytes
}

// secondSource finds a box in another site that has room, and would send a reader's chunk before the best
// had sent all that is held of the version. If there is none, it returns the best and false.
func (s *Step) secondSource(j *job, best Source) (Source, bool) {
	if j.priority.isPrefetch() {
		return best, false
	}
	limit := s.uplink.expect(best, j.unaskedBytes(), s.now)
	second, ok := s.soonest(j, func(from Source) bool {
		isSooner := from.usesUplink() && from.Setup+coldTrips*from.RTT+s.uplink.expect(from, j.bytes(), s.now) < limit
		return isSooner && from.Role != NoReferral && s.hasPathRoom(j, from, ownQueue/2)
	})
	if !ok || s.ignores(second.Box) || s.view.Contact(second.Box).Slow {
		return best, false
	}
	return second, true
}

// isStillBlocked spares each event a new choice of source for a job that can't be asked for anyway.
func (s *Step) isStillBlocked(j *job, queue time.Duration) bool {
	last := s.site.blocked[j.priority]
	if last.job != j || len(j.waiters) == 0 || s.now-last.at >= choiceLife {
		return false
	}
	_, inWindow := s.uplink.room(last.from, j, queue, s.now)
	if !inWindow {
		s.wakeAt(last.at + choiceLife) // in case a site-mate has it by now, and no other event comes
	}
	return !s.hasRoom(j, last.from, queue)
}

// hasRoom reports whether the uplink has room for a job now. If only time is lacking, it asks
// to be woken.
func (s *Step) hasRoom(j *job, from Source, queue time.Duration) bool {
	wait, inWindow := s.uplink.room(from, j, queue, s.now)
	if inWindow && max(wait, s.siteWait(j, from, queue)) > 0 {
		s.wakeAt(s.now + max(wait+queue-ownQueue/2, s.siteWait(j, from, ownQueue/2)))
		return false
	}
	return inWindow
}

// hasPathRoom is hasRoom for the way from a source's site.
func (s *Step) hasPathRoom(j *job, from Source, queue time.Duration) bool {
	isNearest := !slices.ContainsFunc(s.farSources(j), func(other Source) bool { return other.RTT < from.RTT })
	wait, inWindow := s.uplink.pathRoom(from, j, isNearest, queue, s.now)
	if inWindow && wait > 0 {
		s.wakeAt(s.now + wait + queue - ownQueue/2)
	}
	return inWindow && wait <= 0
}
