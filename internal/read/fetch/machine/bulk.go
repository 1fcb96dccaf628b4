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
	booked      timetable
	startsUntil time.Duration
	// turnLeft is what the box has booked and not yet asked for, until turnLapses.
	turnLeft, turnLapses time.Duration
	// Site-mates are taken to want the link too until sharedUntil. Otherwise they are told of no turn before nextReminder.
	sharedUntil, nextReminder time.Duration
	// paidAt is when the box's share of the link will have paid for its prefetches, by priority.
	paidAt [Background + 1]time.Duration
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
		m.site.charge(Soon, min(b.Wire, longestBooking), now)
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
func (c *chooser) book(j *job, from Source) {
	// The box's own is a little short, so that one that is alone finds out if the link is faster.
	c.site.enter(Booking{RTT: from.RTT, Wire: c.uplink.wire(j.bytes())}, c.now)
	wire := seconds(float64(j.bytes()) / c.uplink.speed)
	if j.isGuess() {
		c.site.charge(j.priority, seconds(wire.Seconds()*float64(c.view.BoxesInSite())/c.uplink.guessGain()), c.now)
		return
	}
	if j.priority.isPrefetch() {
		c.site.charge(j.priority, wire, c.now)
	}
	if j.priority != Start {
		c.takeTurn(from, wire, j.priority == Soon)
	}
}

// takeTurn spends so much of the link's time, of what the site-mates have been told of. If too little is left it tells them
// of a new turn, with as much of the bulk that is held as fits. So one notice covers several requests.
func (c *chooser) takeTurn(from Source, wire time.Duration, isSoon bool) {
	if c.site.turnLeft >= wire && c.now < c.site.turnLapses {
		c.site.turnLeft -= wire
		return
	}
	least := wirePerNotice * time.Duration(c.view.BoxesInSite())
	turn := wire
	for _, j := range c.held {
		if turn >= max(least, usualTurn) {
			break
		}
		if !j.isGuess() {
			turn += seconds(float64(j.bytes()) / c.uplink.speed)
		}
	}
	c.site.turnLeft = turn - wire
	c.site.turnLapses = c.now + longestBooking
	// A box that has the link to itself says so only now and then. A site-mate that joins it says so at once.
	if turn >= least && (c.now < c.site.sharedUntil || c.now >= c.site.nextReminder) {
		c.site.nextReminder = c.now + sharingMemory
		c.out.Bookings = append(c.out.Bookings, Booking{RTT: from.RTT, Wire: turn, IsSoon: isSoon})
	}
}

// charge puts off the next prefetch of a priority, by so much of the link's time over the share that prefetches may take.
func (s *siteBudget) charge(p Priority, wire, now time.Duration) {
	share := probeGain
	if now < s.startsUntil {
		share = prefetchShare
	}
	s.paidAt[p] = min(max(s.paidAt[p], now)+seconds(wire.Seconds()/share), now+p.patience())
}

func (p Priority) isPrefetch() bool { return p == Soon || p == Background }

// siteWait is how long until the site's budget has room for a job, if a reader's may join a queue
// so long. A prefetch joins next to none. No job gives way beyond its turn, so a site-mate that books too
// much can delay it only that long.
func (c *chooser) siteWait(j *job, from Source, queue time.Duration) time.Duration {
	if slices.ContainsFunc(j.attempts, func(a attempt) bool { return a.usesUplink() }) { // it has had its turn
		return 0
	}
	ahead := c.site.booked.queue(c.now+from.RTT, c.uplink.wire(j.bytes()))
	wait := ahead - queue
	if j.priority.isPrefetch() {
		wait = max(ahead, c.site.paidAt[j.priority]-c.now) - queue/3
	}
	return min(wait, j.turn-c.now)
}

// release asks for as much of what is held as there is room for. It waits for half the queue to clear and then fills it, so that
// requests are few. A prefetch that must wait holds up no read, and a version whose sources are all busy holds up no other.
func (c *chooser) release() {
	var passed []*version
	var isWaiting [Background + 1]bool
	isWaiting[Soon] = len(c.ration.waiting) > 0
	isWaiting[Background] = isWaiting[Soon]
	for at, queue := 0, ownQueue/2; at < len(c.held) && len(passed) < maxPassedOver; {
		j := c.held[at]
		givesWay := j.priority == Soon || j.isGuess()
		if slices.Contains(passed, j.version) || givesWay && isWaiting[j.priority] {
			at++
			continue
		}
		switch c.tryHeld(at, queue) {
		case released:
			queue = ownQueue
		case noSourceHasRoom:
			passed = append(passed, j.version)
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
func (c *chooser) tryHeld(at int, queue time.Duration) verdict {
	j := c.held[at]
	c.dropLostRelays(j, c.now)
	if c.isStillBlocked(j, queue) {
		return uplinkIsFull
	}
	c.site.blocked[j.priority] = choice{}
	from, ok := c.choose(j)
	ok = ok && len(j.waiters) > 0
	if ok && from.usesUplink() {
		hasSource := c.hasPathRoom(j, from, queue)
		if !hasSource {
			from, hasSource = c.secondSource(j, from)
		}
		if !c.hasRoom(j, from, queue) {
			c.site.blocked[j.priority] = choice{job: j, from: from, at: c.now}
			return uplinkIsFull
		}
		if !hasSource {
			return noSourceHasRoom
		}
	}
	c.held = slices.Delete(c.held, at, at+1)
	c.proceed(j, from, ok)
	return released
}

// secondSource finds a box in another site that has room, and would send a reader's chunk before the best
// had sent all that is held of the version. If there is none, it returns the best and false.
func (c *chooser) secondSource(j *job, best Source) (Source, bool) {
	if j.priority.isPrefetch() {
		return best, false
	}
	held := 0
	for _, other := range j.jobs {
		if other.queued {
			held += other.bytes()
		}
	}
	limit := c.uplink.expect(best, held, c.now)
	second, ok := c.chooseAmong(j, func(s Source) bool {
		isSooner := s.usesUplink() && s.Setup+coldTrips*s.RTT+c.uplink.expect(s, j.bytes(), c.now) < limit
		return isSooner && s.Role != NoReferral && c.hasPathRoom(j, s, ownQueue/2)
	})
	if !ok || c.ignores(second.Box) || c.view.Contact(second.Box).Slow {
		return best, false
	}
	return second, true
}

// isStillBlocked spares each event a new choice of source for a job that can't be asked for anyway.
func (c *chooser) isStillBlocked(j *job, queue time.Duration) bool {
	last := c.site.blocked[j.priority]
	if last.job != j || len(j.waiters) == 0 || c.now-last.at >= choiceLife {
		return false
	}
	_, inWindow := c.uplink.room(last.from, j, queue, c.now)
	if !inWindow {
		c.wakeAt(last.at + choiceLife) // in case a site-mate has it by now, and no other event comes
	}
	return !c.hasRoom(j, last.from, queue)
}

// hasRoom reports whether the uplink has room for a job now. If only time is lacking, it asks
// to be woken.
func (c *chooser) hasRoom(j *job, from Source, queue time.Duration) bool {
	wait, inWindow := c.uplink.room(from, j, queue, c.now)
	if inWindow && max(wait, c.siteWait(j, from, queue)) > 0 {
		c.wakeAt(c.now + max(wait+queue-ownQueue/2, c.siteWait(j, from, ownQueue/2)))
		return false
	}
	return inWindow
}

// hasPathRoom is hasRoom for the way from a source's site.
func (c *chooser) hasPathRoom(j *job, from Source, queue time.Duration) bool {
	isNearest := !slices.ContainsFunc(c.sources, func(s Source) bool { return s.usesUplink() && s.RTT < from.RTT })
	wait, inWindow := c.uplink.pathRoom(from, j, isNearest, queue, c.now)
	if inWindow && wait > 0 {
		c.wakeAt(c.now + wait + queue - ownQueue/2)
	}
	return inWindow && wait <= 0
}
