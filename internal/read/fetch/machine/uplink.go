package machine

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A priority queue in the box does nothing about the queue in the link. So a box asks for bulk at about the link's
// speed, and within a window, which it widens until it has built a small queue of its own. A queue delays every answer,
// where loss and jitter delay only some, and other people's queues are there when the box has asked for next to nothing.
// That is how it tells a full link from a lossy, jittery or shared one.
//
// The other site's uplink may be the thinner, so the way from each site has a speed and a window too.

const (
	// ownQueue is how much the box may add to the link's queue.
	ownQueue = 6 * time.Millisecond
	// Bulk is asked for at probeGain times the speed, so as to find out if the link is faster.
	// The window moves by windowStep of a round trip in each round.
	probeGain  = 1.25
	windowStep = 1.0 / 8
	// firstSpeed, in bytes a second, is taken until there are measurements. It is low, since one chunk can prove a link faster.
	firstSpeed = 15e6
	// weight is what one answer counts for in an average, which so follows the last megabyte or two.
	weight = 1.0 / 16
	// pathGain is probeGain for the way from one site, of which less is known. It widens that way's window too.
	pathGain = 1.5
	// A site that is not the nearest may owe provedGain times what it has proved that it sends in a round trip.
	// So it is tried as TCP would try it, and a read's last byte doesn't wait for a source that was given too much.
	provedGain = 2.5
	// A late answer takes the speed of its way pathDoubt of the way down to its own, in proportion. It takes what the uplink
	// has proved down by only uplinkDoubt, since the cause is nearly always a thin source, or a connection that has yet to open up.
	pathDoubt   = 1.0 / 12
	uplinkDoubt = 1.0 / 48
	// A chunk counts when its last byte comes, so straddlingBytes of those that come during a request may have crossed before it.
	straddlingBytes = 2 * object.ChunkBytes
	// pathMemory is how long what is known of a site is kept without news, so that a slow one gets another chance.
	pathMemory = time.Minute
)

// A link is something that answers must cross: this site's uplink, or the whole way from one other site.
type link struct {
	speed float64 // bytes a second, lately, at best
	// proved is the most that it has been seen to carry, less any doubts since.
	proved          float64
	owed, delivered int
	batch           *batch // what has been asked since the last Flush
}

// A batch is bytes that were asked for at one moment.
type batch struct {
	at             time.Duration
	asked, arrived int
}

// A crossing is a request's part in a link.
type crossing struct {
	batch *batch
	// together is its bytes and those before it in the batch. delivered is the link's count when it was asked.
	together, delivered int
}

func (l *link) batched(now time.Duration) int {
	if l.batch == nil || l.batch.at != now {
		return 0
	}
	return l.batch.asked
}

func (l *link) ask(bytes int, now time.Duration) crossing {
	if l.batched(now) == 0 {
		l.batch = &batch{at: now}
	}
	l.owed += bytes
	l.batch.asked += bytes
	return crossing{batch: l.batch, together: l.batch.asked, delivered: l.delivered}
}

// A sample is what one answer says of a link's speed.
type sample struct {
	// least is a lower bound, even if the round trip is not what it was thought to be, and sure is one even if
	// straddlingBytes had crossed before the request was made.
	// seen is the likeliest, or infinite if too little came to tell a slow link from a late one.
	least, sure, seen float64
}

// doubt lowers a speed toward the one that was seen, by a power of their ratio.
func (s sample) doubt(speed, power float64) float64 {
	return speed * math.Pow(min(1, s.seen/speed), power)
}

// arrive counts one answer, and raises the link's speed to what that proves. The times are in seconds: took is the whole wait
// for it, beyond is that less a round trip, and usual is how much of beyond an answer loses even on an idle link.
func (l *link) arrive(c crossing, bytes int, took, beyond, usual float64) sample {
	const grain = 1e-3 // seconds, below which a time says more of the boxes than of the link
	l.delivered += bytes
	c.batch.arrived += bytes
	// Both are lower bounds: what was asked for together came after one round trip, and all that came meanwhile crossed the link.
	together := float64(c.batch.arrived)
	meanwhile := float64(l.delivered - c.delivered)
	s := sample{least: meanwhile / (took + grain), sure: (meanwhile - straddlingBytes) / (took + grain), seen: math.Inf(1)}
	if meanwhile > object.ChunkBytes && together > object.ChunkBytes/2 {
		s.seen = max(together/(max(0, beyond-usual)+grain), meanwhile/took)
	}
	l.speed = max(l.speed, s.least, together/(beyond+grain))
	return s
}

// An uplink is what the box has asked of other sites, and what it has learned from their answers.
type uplink struct {
	link
	// lone is the mean of what a chunk takes beyond its round trip, in seconds, when the box has no queue of its own.
	// The window is what the link carries in a round trip, that, and widened seconds more, which start afresh after a pause.
	lone, widened float64
	round         round
	// An answer's delay is what it takes beyond its round trip and its time on the wire. This is the latest, in seconds, and
	// the mean on an idle path in round trips, since that is what slow start and losses cost.
	delay, trips float64
	// load is the share of the window that is in use, and flights the requests that use it.
	load     float64
	flights  int
	headroom headroom
	// booked has this box's own requests.
	booked  timetable
	inQueue requestQueue
	// isLimited says that speed is an operator's limit, so that an answer which comes early frees no time.
	isLimited bool
	// lastAnswered is the latest that any answer was due on an idle link.
	lastAnswered time.Duration
	paths        map[roster.Site]*path
}

// A round lasts until something that was asked for in it has come.
type round struct {
	began time.Duration
	least float64 // that a chunk took beyond its round trip
	full  bool    // whether the window alone held a request back
}

// A path is the way from one site.
type path struct {
	link
	// excess is how far its own trips are above the uplink's. What delays them all is no reason to choose.
	excess float64
	heard  time.Duration
	// free is when the site should have sent all that it has been asked for, less half a round trip.
	free time.Duration
}

// A flight is a request to another site.
type flight struct {
	path      *path
	rtt       time.Duration
	bytes     int
	near, far crossing // of the uplink, and of the path
	share     float64
	queued    *queuedRequest
	// alone is whether no more than a chunk was on its way before it, and first whether nothing was from that site.
	alone, first bool
	// isGuess is whether it was one, and hadBacklog whether more were then held back.
	isGuess, hadBacklog bool
}

func newUplink() uplink {
	return uplink{link: link{speed: firstSpeed}, paths: map[roster.Site]*path{}}
}

// Speed is how many bytes a second the uplink has lately been seen to carry at best, within any limit.
func (m *Machine) Speed() float64 {
	if limit := m.view.SpeedLimit(); limit > 0 {
		return min(limit, m.uplink.speed)
	}
	return m.uplink.speed
}

// Busy reports whether a read is waiting for room on the uplink.
func (m *Machine) Busy() bool {
	return slices.ContainsFunc(m.held, func(j *job) bool { return j.priority != Background })
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (u *uplink) window(s Source) (seconds float64) { return s.RTT.Seconds() + u.lone + u.widened }

// allowance is the bytes that guesses may have on their way, so that their share of the link doesn't shrink with the round trip.
// It goes by a speed that has been proved, since an estimate may be far too high, and its room for a queue lets more be proved.
// A floor copy that is only being moved has none.
func (u *uplink) allowance(j *job, s Source, proved float64) float64 {
	if !j.isGuess() {
		return 0
	}
	return proved * ((s.RTT + ownQueue).Seconds() + u.lone)
}

// path takes a site of which there is no news to be as fast as any.
func (u *uplink) path(site roster.Site, now time.Duration) *path {
	p := u.paths[site]
	if p == nil {
		p = &path{heard: now - pathMemory}
		u.paths[site] = p
	}
	if now-p.heard >= pathMemory {
		p.speed = u.speed
		p.proved = 0
		p.excess = 0
	}
	return p
}

// expect is how long a source should take over some bytes, if asked now. The slower of the two ends sets the time.
// So a read is spread over several sources only if they, and not the uplink, are what holds it back.
func (u *uplink) expect(s Source, bytes int, now time.Duration) time.Duration {
	p := u.path(s.Site, now)
	// Ahead of it is what was asked with it, or all that is owed beyond the window.
	far := max(float64(p.batched(now))/p.speed, float64(p.owed)/p.speed-u.window(s)) + float64(bytes)/p.speed
	near := (max(float64(u.batched(now)), float64(u.owed)*(1-1/max(1, u.load))) + float64(bytes)) / u.speed
	return s.RTT + seconds(max(far, near)+max(0, u.trips+p.excess)*s.RTT.Seconds())
}

func (u *uplink) wire(bytes int) time.Duration {
	return seconds(float64(bytes) / (probeGain * u.speed))
}

// room is how long until a request to a source would find no more than queue ahead of it on the uplink.
// It is false if it must wait for an answer. What nobody is waiting for may owe only that, and its allowance.
func (u *uplink) room(s Source, j *job, queue, now time.Duration) (wait time.Duration, ok bool) {
	allowed := u.allowance(j, s, max(u.proved, u.path(s.Site, now).proved))
	if j.priority == Background && u.flights > 0 && u.wire(u.owed-int(allowed)) >= queue {
		return 0, false
	}
	wait = u.booked.queue(now+s.RTT, 0) - queue
	u.round.full = u.round.full || u.load >= 1 && wait <= 0
	return wait, u.load < 1
}

// pathRoom is room for the way from a source's site.
func (u *uplink) pathRoom(s Source, j *job, isNearest bool, queue, now time.Duration) (wait time.Duration, ok bool) {
	p := u.path(s.Site, now)
	window := (u.window(s) + (pathGain-1)*s.RTT.Seconds()) * p.speed
	if !isNearest {
		window = min(window, provedGain*p.proved*u.window(s))
	}
	window = max(window, 2*object.ChunkBytes)
	if j.priority == Background {
		window = ownQueue.Seconds()*p.speed + u.allowance(j, s, p.proved)
	}
	return p.free - now - queue, float64(p.owed) < window
}

func (u *uplink) asked(s Source, bytes int, now time.Duration) flight {
	p := u.path(s.Site, now)
	window := max(2*object.ChunkBytes, u.window(s)*u.speed)
	alone := u.owed <= object.ChunkBytes
	first := p.owed == p.batched(now)
	f := flight{
		path:   p,
		rtt:    s.RTT,
		bytes:  bytes,
		near:   u.ask(bytes, now),
		far:    p.ask(bytes, now),
		share:  float64(bytes) / window,
		alone:  alone,
		first:  first,
		queued: u.inQueue.add(bytes, now, s.RTT),
	}
	p.free = max(p.free, now) + seconds(float64(bytes)/(pathGain*p.speed))
	u.load += f.share
	u.flights++
	u.booked.book(now+s.RTT, u.wire(bytes), now)
	return f
}

func (u *uplink) ended(f *flight) {
	u.inQueue.remove(f.queued)
	u.owed -= f.bytes
	f.path.owed -= f.bytes
	if f.path.owed == 0 {
		f.path.free = 0
	}
	u.load -= f.share
	u.flights--
	if u.flights == 0 {
		u.load = 0
		u.widened = 0
	}
	if u.flights == 0 && !u.isLimited {
		u.booked = u.booked[:0]
	}
}

func (u *uplink) arrived(f *flight, took, now time.Duration) {
	took = max(took, f.rtt) // it may seem less, if time was allowed for a handshake that wasn't needed
	p := f.path
	rtt := max(f.rtt, ownQueue).Seconds()
	beyond := (took - f.rtt).Seconds()
	u.lastAnswered = max(u.lastAnswered, now-took+f.rtt)
	p.heard = now
	usual := max(0, u.lone-object.ChunkBytes/u.speed)
	far := p.arrive(f.far, f.bytes, took.Seconds(), beyond, usual)
	near := u.arrive(f.near, f.bytes, took.Seconds(), beyond, usual)
	wire := func(less int) float64 {
		return max(float64(f.far.together-less)/p.speed, float64(f.near.together-less)/u.speed)
	}
	u.reconsider(p, near, far, beyond-usual > wire(0)+ownQueue.Seconds())
	u.delay = max(0, beyond-wire(0))
	if f.first {
		trips := min(u.delay/rtt, 1/weight) // a pause of either box must not count for more than a round trip
		u.trips += (trips - u.trips) * weight
		p.excess += (trips - u.trips - p.excess) * weight
	}
	if f.isGuess && f.bytes > object.ChunkBytes/2 {
		u.headroom.note(seconds(beyond-u.lone), f.hadBacklog)
	}
	if f.bytes > object.ChunkBytes/2 {
		u.resize(f, max(0, beyond-wire(f.bytes)), rtt, now-took, now)
	}
}

// reconsider lowers the speeds that an answer has shown to be too high. One that came in time shows only that little was asked for,
// and one that came as fast as its way has ever been says nothing against what the uplink has proved.
func (u *uplink) reconsider(p *path, near, far sample, isLate bool) {
	if isLate && probeGain*far.seen < p.proved {
		u.proved = near.doubt(u.proved, uplinkDoubt)
	}
	if isLate {
		p.speed = far.doubt(p.speed, pathDoubt)
		p.proved = min(p.proved, p.speed)
	}
	p.proved = max(p.proved, far.least)
	u.proved = max(u.proved, near.sure)
	u.speed = max(u.proved, near.doubt(u.speed, weight))
}

// resize moves the window once a round: down if even the round's quickest chunk met a queue, and up if the window held
// a request back. beyond is a chunk's time, less its round trip and its wait for chunks that were asked for with it.
func (u *uplink) resize(f *flight, beyond, rtt float64, sent, now time.Duration) {
	if f.alone {
		u.lone += (beyond - u.lone) * weight
	}
	u.round.least = min(u.round.least, beyond)
	if sent < u.round.began {
		return
	}
	// Both steps are the same, however late a round was: one lost packet can hold up all of it.
	if u.round.least > u.lone+ownQueue.Seconds() {
		u.widened = max(0, u.widened-windowStep*rtt)
	} else if u.round.full {
		u.widened = min(rtt, u.widened+windowStep*rtt)
	}
	u.round = round{began: now, least: math.Inf(1)}
}
