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
)

// A step is what gather has each holder do.
type step struct {
	run func(context.Context, roster.Member) error
	// bytes is how many it sends, and grace how long a holder may take over it, whatever its link.
	bytes int64
	grace time.Duration
}

// A race is some holders being given the same step. Only one goroutine at a time may use it.
type race struct {
	*Publisher
	step
	// best is the shortest time of any holder in another site, or zero.
	best time.Duration
}

func (r *race) finished(m roster.Member, took time.Duration) {
	if m.Site != r.cfg.Net.Self().Site && (r.best == 0 || took < r.best) {
		r.best = took
	}
}

// straggles judges a holder that has taken so long, finished or not, and if so has the network probe it.
func (r *race) straggles(m roster.Member, took time.Duration) bool {
	rtt, _ := r.cfg.Net.RTT(m.Site)
	allowed := straggleFactor*r.best + straggleTrips*rtt + r.grace
	isLate := r.cfg.Net.Link(m.Box).Late
	if !isLate { // or the uploads that it holds up would excuse it
		allowed = r.scaledByLoad(allowed)
	}
	if r.best == 0 && !isLate || took <= allowed {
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
