package machine

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Readers can want more than a thin uplink carries. If all their starts were asked for, the queue
// would be in the link, where nothing can be called off or go ahead: it would carry bytes for riders
// who have left, while the ledger and every probe waited, and the site would never recover.
//
// So a box asks for only a burst's worth of starts, or as much as has lately come if that is more.
// Once chunks are seen to queue for long, it allows no burst. The other reads wait here, and the newest goes first, since in order all would be late. But the queue
// may be a source's own, so a read from a site that has sent nothing late goes before them.

const (
	// A site may ask for siteBurst before any of it has come, and a box for leastBurst in any case.
	// That takes 2 s at 10 Mbit/s. On a wide link, what may be asked for doubles in each round trip.
	siteBurst  = 2 << 20
	leastBurst = 2 * object.PieceChunks * object.ChunkBytes
	// The uplink is choked when a chunk has taken rationAfter, and none has been prompt for rationedQueue.
	rationAfter = time.Second
	// rationedQueue is then about how long the link's queue is kept.
	rationedQueue = 500 * time.Millisecond
	// leastRation may be on its way even then.
	leastRation = 2 * object.ChunkBytes
	// Up to slipBytes can slip through a full link, where a router is fair to each connection.
	slipBytes = object.ChunkBytes / 4
	// mostPassedOver bounds the jobs that are looked at, for one whose site is not late.
	mostPassedOver = 512
)

// A ration is the reads' jobs that wait for room on the uplink.
type ration struct {
	// waiting has them in the order in which they came.
	waiting   []*job
	wasChoked bool
	// came is about the bytes that came in the rationedQueue before cameAt. rtt is the round trip of the last.
	came        float64
	cameAt, rtt time.Duration
	// clearAt is when more than slipBytes last came promptly, and clearDue the latest that any such was due.
	clearAt, clearDue time.Duration
	// askedAt is when one was last let go.
	askedAt time.Duration
	// lateSites have sent a chunk late since clearAt.
	lateSites map[roster.Site]bool
}

func (r *ration) add(j *job, from Source) {
	j.rationedFrom = from.Site
	r.waiting = append(r.waiting, j)
}

// takeNext removes the first job of the newest read, by preference of those from sites that are not late.
func (r *ration) takeNext() *job {
	newest := r.waiting[len(r.waiting)-1]
	for _, j := range slices.Backward(r.waiting[max(0, len(r.waiting)-mostPassedOver):]) {
		if !r.lateSites[j.rationedFrom] {
			newest = j
			break
		}
	}
	at := slices.IndexFunc(r.waiting, func(j *job) bool { return j.version == newest.version })
	next := r.waiting[at]
	r.waiting = slices.Delete(r.waiting, at, at+1)
	return next
}

func (r *ration) cameLately(now time.Duration) float64 {
	return r.came * math.Exp(-(now-r.cameAt).Seconds()/rationedQueue.Seconds())
}

func (r *ration) noteChunk(a *attempt, bytes int, now time.Duration) {
	switch {
	case !a.isPrompt(now) && r.lateSites == nil:
		r.lateSites = map[roster.Site]bool{a.Site: true}
	case !a.isPrompt(now):
		r.lateSites[a.Site] = true
	case bytes > slipBytes:
		r.lateSites = nil
		r.clearAt = now
		r.clearDue = max(r.clearDue, a.sent+a.RTT)
	}
	r.came = r.cameLately(now) + float64(bytes)
	r.cameAt = now
	r.rtt = a.RTT
}

// isRationed reports whether a job that would cross the uplink must wait for its ration.
func (c *chooser) isRationed(j *job) bool {
	if j.rec.Size <= slipBytes && c.now-c.flow.promptAt < rationedQueue {
		return false
	}
	switch {
	case j.priority > Rest || len(j.waiters) == 0:
		return false
	case c.isChoked():
		return true
	}
	return j.priority == Start && (len(c.ration.waiting) > 0 || c.rationLeft() <= 0) // the rest of a read has a window
}

// isChoked stays true while any job waits, since it is the ration that has shortened the link's queue.
func (c *chooser) isChoked() bool {
	r := &c.ration
	isLong := c.flow.known(c.now).Took >= rationAfter+c.ownDelay && c.now-r.clearAt >= rationedQueue
	r.wasChoked = isLong || r.wasChoked && len(r.waiting) > 0
	return r.wasChoked
}

// rationLeft is how many more bytes may be asked for.
func (c *chooser) rationLeft() int {
	least := leastRation
	if !c.isChoked() {
		ofSite := max(siteBurst, int(c.uplink.proved*rationedQueue.Seconds()))
		least = max(leastBurst, ofSite/c.view.BoxesInSite())
	}
	onTheWay := rationedQueue + c.ration.rtt + c.ownDelay
	lately := int(c.ration.cameLately(c.now) * onTheWay.Seconds() / rationedQueue.Seconds())
	return max(least, lately) - c.uplink.inQueue.bytesBehind(c.ration.clearDue)
}

// releaseRation asks for as many of the waiting jobs as there is room for. One goes in each
// rationedQueue in any case, to find out if the delay is only some source's.
func (c *chooser) releaseRation() {
	r := &c.ration
	if len(r.waiting) == 0 {
		return
	}
	room := c.rationLeft()
	for len(r.waiting) > 0 && (room > 0 || c.now-r.askedAt >= rationedQueue) {
		j := r.takeNext()
		c.dropLostRelays(j, c.now)
		from, ok := c.choose(j)
		c.proceed(j, from, ok)
		if j.asking() && !j.ended && from.usesUplink() {
			room -= j.bytes()
			r.askedAt = c.now
		}
	}
	if len(r.waiting) > 0 {
		c.wakeAt(r.askedAt + rationedQueue)
	}
}
