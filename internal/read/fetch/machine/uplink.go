package machine

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A priority queue in the box does nothing about the queue in the link. So a box asks for bulk at about the link's
// speed, and has no more on its way than the link carries in the time that an answer takes anyway. That time is measured while the box has nothing else on
// its way. So jitter, retransmissions and other people's queues are all in it, and only the box's own queue is not.

const (
	// ownQueue is how much the box may add to the link's queue.
	ownQueue = 6 * time.Millisecond
	// Bulk is asked for at probeGain times the speed, so as to find out if the link is faster.
	probeGain = 1.25
	// firstSpeed, in bytes a second, is taken until there are measurements. The fastest that was seen fades by speedKeeps with each chunk.
	firstSpeed, speedKeeps = 25e6, 0.97
	// idleWeight averages the last dozen or so answers on an idle link.
	idleWeight = 1.0 / 8
	// pathMemory is the half-life of what is known of the way to a site, so that a slow one gets another chance.
	pathMemory = time.Minute
)

// An uplink is what the box has asked of other sites, and what it has learned from their answers.
type uplink struct {
	speed float64 // bytes a second
	// The mean and the mean deviation, in seconds, of what a lone answer takes beyond its round trip and its time on the wire.
	idle, idleSpread float64
	// load is the share of the window that is in use, and flights the requests that use it.
	load          float64
	flights, owed int
	delivered     int64
	// free is when all that has been asked for should have crossed the link.
	free time.Duration
	// lastArrival is when anything last came, and lastAnswered the latest that any answer was due on an idle link.
	lastArrival, lastAnswered time.Duration
	paths                     map[roster.Site]*path
	// batch is the bytes asked since the last Flush, by path.
	batch []*path
}

// A path is the way to one site.
type path struct {
	owed, batch int // bytes
	// Answers that had so many bytes to wait for took so many seconds beyond the round trip, as of a moment.
	bytes, seconds float64
	at             time.Duration
}

// A flight is a request's part in the uplink.
type flight struct {
	path *path
	rtt  time.Duration
	// bytes are its own. behind counts those that the site owed before, too, and together only those asked with it.
	bytes, behind, together int
	share                   float64
	delivered               int64
	alone                   bool
}

func newUplink() uplink { return uplink{speed: firstSpeed, paths: map[roster.Site]*path{}} }

// Speed is how many bytes a second the uplink has lately been seen to carry at best.
func (m *Machine) Speed() float64 { return m.uplink.speed }

// Busy reports whether a read is waiting for room on the uplink.
func (m *Machine) Busy() bool {
	return slices.ContainsFunc(m.held, func(j *job) bool { return j.priority != Background })
}

func (p *path) fade(now time.Duration) {
	if now-p.at > pathMemory/16 {
		keep := math.Exp2(float64(p.at-now) / float64(pathMemory))
		p.bytes, p.seconds, p.at = p.bytes*keep, p.seconds*keep, now
	}
}

// expect is how long a source should take over some bytes, if asked now.
func (u *uplink) expect(s Source, bytes int, now time.Duration) time.Duration {
	p := u.paths[s.Site]
	if p == nil {
		p = new(path)
		u.paths[s.Site] = p
	}
	p.fade(now)
	// An unknown path is taken to have carried one piece as fast as any.
	perByte := (p.seconds + object.PieceBytes/u.speed + u.idle) / (p.bytes + object.PieceBytes)
	return s.RTT + time.Duration(perByte*float64(p.owed+bytes)*float64(time.Second))
}

func (u *uplink) wire(bytes int) time.Duration {
	return time.Duration(float64(bytes) / (probeGain * u.speed) * float64(time.Second))
}

// room is how long until a request to a source would find no more than queue ahead of it. It is
// false if it must wait for an answer. What nobody is waiting for takes little of even an idle link.
func (u *uplink) room(s Source, p Priority, queue, now time.Duration) (wait time.Duration, ok bool) {
	if p == Background && u.flights > 0 && u.wire(u.owed) >= queue {
		return 0, false
	}
	return u.free - queue - s.RTT - now, u.load < 1
}

func (u *uplink) asked(s Source, bytes int, now time.Duration) flight {
	u.owed, u.free = u.owed+bytes, max(u.free, now+s.RTT)+u.wire(bytes)
	p := u.paths[s.Site]
	if p.batch == 0 {
		u.batch = append(u.batch, p)
	}
	p.owed, p.batch = p.owed+bytes, p.batch+bytes
	window := max(2*object.ChunkBytes, u.speed*((s.RTT+ownQueue).Seconds()+u.idle+2*u.idleSpread))
	f := flight{p, s.RTT, bytes, p.owed, p.batch, float64(bytes) / window, u.delivered, u.flights == 0}
	u.load, u.flights = u.load+f.share, u.flights+1
	return f
}

func (u *uplink) flushed() {
	for _, p := range u.batch {
		p.batch = 0
	}
	u.batch = u.batch[:0]
}

func (u *uplink) ended(f flight) {
	u.owed, f.path.owed = u.owed-f.bytes, f.path.owed-f.bytes
	if u.load, u.flights = u.load-f.share, u.flights-1; u.flights == 0 {
		u.load, u.free = 0, 0
	}
}

func (u *uplink) arrived(f flight, took, now time.Duration) {
	u.delivered += int64(f.bytes)
	u.lastArrival, u.lastAnswered = now, max(u.lastAnswered, now-took+f.rtt)
	beyond := max(0, took-f.rtt).Seconds()
	f.path.fade(now)
	f.path.bytes, f.path.seconds = f.path.bytes+float64(f.behind), f.path.seconds+beyond
	if f.alone {
		late := max(0, beyond-float64(f.bytes)/u.speed)
		u.idleSpread += (math.Abs(late-u.idle) - u.idleSpread) * idleWeight
		u.idle += (late - u.idle) * idleWeight
	}
	if f.bytes == object.ChunkBytes {
		// Both are lower bounds: what was asked for together came after one round trip, and all that came meanwhile crossed the link.
		const grain = 1e-3 // seconds, below which a time says more of the boxes than of the link
		u.speed = max(u.speed*speedKeeps, float64(f.together)/(beyond+grain), float64(u.delivered-f.delivered)/(took.Seconds()+grain))
	}
}
