package publish

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A holder straggles if it takes far longer than another over the same bytes. Loss, a thin or shared link and a slow disk
// all look like that, and the publisher's own uplink, which slows every holder, does not.
const (
	straggleFactor = 2
	// A holder is also allowed these round trips, for a handshake and slow start.
	straggleTrips = 6
	// It has syncGrace more for a step that ends in a sync, and writeGrace for one that doesn't.
	syncGrace  = 150 * time.Millisecond
	writeGrace = 40 * time.Millisecond
	// A holder has stopped if it has finished no such step, of any upload, in stoppedAfter. No load explains that.
	stoppedAfter = backlogTime + promptTime
	// With no other far holder to compare, it also has the time that its bytes take at thinnestBytesPerS.
	thinnestBytesPerS = 32 << 10
)

// A step is what gather has each holder do.
type step struct {
	run func(context.Context, roster.Member) error
	// bytes is how many it sends, and grace how long a holder may take over it, whatever its link.
	bytes int64
	grace time.Duration
	syncs bool
}

// A feat is a kind of step at one box. A disk whose syncs hang may still take writes.
type feat struct {
	box   roster.Box
	syncs bool
}

// idleFor is how long a box has finished no step of a kind, up to most.
func (p *Publisher) idleFor(f feat, most time.Duration) time.Duration {
	if at, ok := p.feats.Load(f); ok {
		return min(time.Since(at.(time.Time)), most)
	}
	return most
}

// A race is some holders being given the same step. Only one goroutine at a time may use it.
type race struct {
	*Publisher
	step
	// best is the shortest time of any holder in another site, or zero.
	best      time.Duration
	hasWinner bool
}

func (r *race) finished(m roster.Member, took time.Duration) {
	r.feats.Store(feat{box: m.Box, syncs: r.syncs}, time.Now())
	r.hasWinner = true
	if m.Site != r.cfg.Net.Self().Site && (r.best == 0 || took < r.best) {
		r.best = took
	}
}

// straggles judges a holder that has taken so long, finished or not, and if so has the network probe it.
func (r *race) straggles(m roster.Member, took time.Duration) bool {
	rtt, _ := r.cfg.Net.RTT(m.Site)
	allowed := straggleFactor*r.best + straggleTrips*rtt + r.grace
	isLate := r.cfg.Net.Link(m.Box).Late
	idle := r.idleFor(feat{box: m.Box, syncs: r.syncs}, took)
	// The uploads that a late or idle holder keeps waiting would otherwise excuse it.
	if !isLate && idle <= allowed+promptTime {
		allowed = r.scaledByLoad(allowed)
	}
	hasStopped := r.hasWinner && idle > allowed+stoppedAfter+time.Duration(r.bytes)*time.Second/thinnestBytesPerS
	if r.best == 0 && !isLate && !hasStopped || took <= allowed {
		return false
	}
	r.cfg.Net.Straggled(m.Box, int(min(r.bytes, peer.MaxBodyBytes)))
	return true
}

// scaledByLoad stretches a time by the uploads under way, behind which one may have had to queue. In a bulk load the large
// disks are the busiest, and going round them would add to the load, and fill the small ones.
func (p *Publisher) scaledByLoad(alone time.Duration) time.Duration {
	return alone * time.Duration(max(1, p.uploads.Load()))
}
