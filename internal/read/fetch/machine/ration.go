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
// So once chunks are seen to queue for long, a box asks for only as much as has lately come. The
// other reads wait here, and the newest goes first, since in order all would be late. But the queue
// may be a source's own, so a read from a site that has sent nothing late goes before them.

const (
	// Rationing begins when a chunk has taken rationAfter, and none has been prompt for rationedQueue.
	rationAfter = time.Second
	// rationedQueue is then about how long the link's queue is kept.
	rationedQueue = 500 * time.Millisecond
	// leastRation may always be on its way.
	leastRation = 2 * object.ChunkBytes
	// Up to slipBytes can slip through a full link, where a router is fair to each connection.
	slipBytes = object.ChunkBytes / 4
)

// A ration is the reads' jobs that wait for a choked uplink.
type ration struct {
	// waiting has them in the order in which they came. Rationing lasts while there are any.
	waiting []*job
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
	for _, j := range slices.Backward(r.waiting) {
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
	isChoked := c.flow.known(c.now).Took >= rationAfter+c.ownDelay && c.now-c.ration.clearAt >= rationedQueue
	return j.priority <= Rest && len(j.waiters) > 0 && (isChoked || len(c.ration.waiting) > 0)
}

// inUplinksQueue is the bytes that have been asked for, but for those that a later, large one has passed promptly.
func (c *chooser) inUplinksQueue() (bytes int) {
	for _, v := range c.versions {
		for _, j := range v.jobs {
			for _, a := range j.attempts {
				if a.open && a.usesUplink() && a.sent+a.RTT+slack >= c.ration.clearDue {
					bytes += j.bytes()
				}
			}
		}
	}
	return bytes
}

// releaseRation asks for as many of the waiting jobs as there is room for. One goes in each
// rationedQueue in any case, to find out if the delay is only some source's.
func (c *chooser) releaseRation() {
	r := &c.ration
	if len(r.waiting) == 0 {
		return
	}
	onTheWay := rationedQueue + r.rtt + c.ownDelay
	room := max(leastRation, int(r.cameLately(c.now)*onTheWay.Seconds()/rationedQueue.Seconds())) - c.inUplinksQueue()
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
