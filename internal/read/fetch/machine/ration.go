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
	// waiting has them in the order in which they came, which is that of their turns.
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

func (r *ration) add(j *job, from Source, now time.Duration) {
	j.place = inRation
	j.turn = now
	if last := len(r.waiting) - 1; last >= 0 {
		j.turn = max(now, r.waiting[last].turn+1)
	}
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
	next := newest
	for _, j := range newest.jobs {
		if j.place == inRation && j.turn < next.turn {
			next = j
		}
	}
	r.waiting = withoutJob(r.waiting, next)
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
func (s *Step) isRationed(j *job) bool {
	if j.rec.Size <= slipBytes && s.now-s.flow.promptAt < rationedQueue {
		return false
	}
	switch {
	case j.priority > Rest || len(j.waiters) == 0:
		return false
	case s.isChoked():
		return true
	}
	return j.priority == Start && (len(s.ration.waiting) > 0 || s.rationLeft() <= 0) // the rest of a read has a window
}

// isChoked stays true while any job waits, since it is the ration that has shortened the link's queue.
func (s *Step) isChoked() bool {
	r := &s.ration
	isLong := s.flow.known(s.now).Took >= rationAfter+s.ownDelay() && s.now-r.clearAt >= rationedQueue
	r.wasChoked = isLong || r.wasChoked && len(r.waiting) > 0
	return r.wasChoked
}

// rationLeft is how many more bytes may be asked for.
func (s *Step) rationLeft() int {
	least := leastRation
	if !s.isChoked() {
		ofSite := max(siteBurst, int(s.uplink.proved*rationedQueue.Seconds()))
		least = max(leastBurst, ofSite/s.view.BoxesInSite())
	}
	onTheWay := rationedQueue + s.ration.rtt + s.ownDelay()
	lately := int(s.ration.cameLately(s.now) * onTheWay.Seconds() / rationedQueue.Seconds())
	return max(least, lately) - s.uplink.inQueue.bytesBehind(s.ration.clearDue)
}

// releaseRation asks for as many of the waiting jobs as there is room for. One goes in each
// rationedQueue in any case, to find out if the delay is only some source's.
func (s *Step) releaseRation() {
	r := &s.ration
	if len(r.waiting) == 0 {
		return
	}
	room := s.rationLeft()
	for len(r.waiting) > 0 && (room > 0 || s.now-r.askedAt >= rationedQueue) {
		j := r.takeNext()
		j.dropLostRelays(s.now)
		from, ok := s.choose(j)
		s.proceed(j, from, ok)
		if j.asking() && !j.ended && from.usesUplink() {
			room -= j.bytes()
			r.askedAt = s.now
		}
	}
	if len(r.waiting) > 0 {
		s.wakeAt(r.askedAt + rationedQueue)
	}
}
