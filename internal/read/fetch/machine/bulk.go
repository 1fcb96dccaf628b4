package machine

import "time"

// A site's boxes share one uplink, so they share one budget for it. Each tells the others when its
// answers will hold the link, and fits its bulk into the gaps. A start is never held back. It finds
// the way clear because its time is booked, and because while starts are likely, prefetches leave
// half of the link idle.

const (
	// Starts are likely for startMemory after the last that the site asked for.
	startMemory = 2 * time.Second
	// prefetchShare of the link is the most that prefetches take meanwhile.
	prefetchShare = 0.5
	// choiceLife is how long a held job's source is not chosen again.
	choiceLife = 100 * time.Millisecond
	// longestBooking bounds what one Booking may claim.
	longestBooking = 250 * time.Millisecond
)

// A Booking tells site-mates that answers will begin to come after a round trip, and hold the
// uplink for so long.
type Booking struct {
	RTT, Wire time.Duration
	// HasStart is set if a reader is waiting to begin with any of them.
	HasStart bool
	// IsGuess is set if they are all prefetches. Site-mates are not told that.
	IsGuess bool
}

// A siteBudget is what the whole site has asked of the uplink.
type siteBudget struct {
	booked      timetable
	startsUntil time.Duration
	// blocked is the held job that last found no room.
	blocked choice
}

// A choice is the source that a job was given, and when.
type choice struct {
	job  *job
	from Source
	at   time.Duration
}

// Booked takes a Booking, of this box's or a site-mate's.
func (m *Machine) Booked(b Booking, now time.Duration) {
	if b.HasStart {
		m.site.startsUntil = now + startMemory
	}
	at := now + min(b.RTT, longestBooking)
	if room := longestBooking - m.site.booked.queue(at, 0); room > 0 {
		m.site.booked.book(at, min(b.Wire, room), now)
	}
}

// book has the site know of a request to another.
func (c *chooser) book(j *job, from Source) {
	b := Booking{
		RTT:      from.RTT,
		Wire:     seconds(float64(j.bytes()) / c.uplink.speed),
		HasStart: j.priority == Start && j.chunk != ChunkHashes,
		IsGuess:  len(j.waiters) > 0 && j.waiters[0].optional && j.priority == Background,
	}
	own := b
	if j.priority.isPrefetch() && c.now < c.site.startsUntil {
		b.Wire = seconds(b.Wire.Seconds() / prefetchShare)
		own = b
	} else {
		own.Wire = c.uplink.wire(j.bytes()) // a little less, so that a box that is alone finds out if the link is faster
	}
	c.Booked(own, c.now)
	if last := len(c.out.Bookings) - 1; last >= 0 && c.out.Bookings[last].RTT == b.RTT {
		b.Wire += c.out.Bookings[last].Wire
		b.HasStart = b.HasStart || c.out.Bookings[last].HasStart
		b.IsGuess = b.IsGuess && c.out.Bookings[last].IsGuess
		c.out.Bookings = c.out.Bookings[:last]
	}
	c.out.Bookings = append(c.out.Bookings, b)
}

func (p Priority) isPrefetch() bool { return p == Soon || p == Background }

// siteWait is how long until the site's budget has room for a job, if a reader's may join a queue
// so long. A prefetch joins none. No job gives way beyond its turn, so a site-mate that books too
// much can delay it only that long.
func (c *chooser) siteWait(j *job, from Source, queue time.Duration) time.Duration {
	if len(j.attempts) > 0 { // it has had its turn
		return 0
	}
	wire := c.uplink.wire(j.bytes())
	if j.priority.isPrefetch() {
		queue = queue / 3
	}
	return min(c.site.booked.queue(c.now+from.RTT, wire)-queue, j.turn-c.now)
}

// release asks for as much of what is held as the uplink has room for.
// It waits for half the queue to clear and then fills it, so that requests are few.
func (c *chooser) release() {
	for queue := ownQueue / 2; len(c.held) > 0; queue = ownQueue {
		j := c.held[0]
		c.dropLostRelays(j, c.now)
		if c.isStillBlocked(j, queue) {
			return
		}
		c.site.blocked = choice{}
		from, ok := c.choose(j)
		ok = ok && len(j.waiters) > 0
		if ok && from.usesUplink() && !c.hasRoom(j, from, queue) {
			c.site.blocked = choice{job: j, from: from, at: c.now}
			return
		}
		c.held = c.held[1:]
		c.proceed(j, from, ok)
	}
}

// isStillBlocked spares each event a new choice of source for a job that can't be asked for anyway.
func (c *chooser) isStillBlocked(j *job, queue time.Duration) bool {
	last := c.site.blocked
	if last.job != j || len(j.waiters) == 0 || c.now-last.at >= choiceLife {
		return false
	}
	_, inWindow := c.uplink.room(last.from, j.priority, queue, c.now)
	if !inWindow {
		c.wakeAt(last.at + choiceLife) // in case a site-mate has it by now, and no other event comes
	}
	return !c.hasRoom(j, last.from, queue)
}

// hasRoom reports whether a job may be asked of another site now. If only time is lacking, it asks
// to be woken.
func (c *chooser) hasRoom(j *job, from Source, queue time.Duration) bool {
	wait, inWindow := c.uplink.room(from, j.priority, queue, c.now)
	if inWindow && max(wait, c.siteWait(j, from, queue)) > 0 {
		c.wakeAt(c.now + max(wait+queue-ownQueue/2, c.siteWait(j, from, ownQueue/2)))
		return false
	}
	return inWindow
}
