package publish

import (
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A holder straggles if it takes far longer than another over the same bytes. Loss, a thin or shared link and a slow disk
// all look like that, and the publisher's own uplink, which slows every holder, does not.
const (
	straggleFactor = 2
	// A holder is also allowed these round trips, for a handshake and slow start, and this long for a sync.
	straggleTrips = 6
	straggleSync  = 150 * time.Millisecond
	// slowFor is how long a straggler's site is then avoided. Finding that it is still slow costs one slow publish.
	slowFor = 10 * time.Minute
)

// A race is some holders being given the same bytes. Only one goroutine at a time may use it.
type race struct {
	*Publisher
	// best is the shortest time of any holder in another site, or zero.
	best time.Duration
}

func (r *race) finished(m roster.Member, took time.Duration) {
	if m.Site != r.cfg.Net.Self().Site && (r.best == 0 || took < r.best) {
		r.best = took
	}
}

// straggles judges a holder that has taken so long, finished or not, and if so remembers its site.
func (r *race) straggles(m roster.Member, took time.Duration) bool {
	rtt, _ := r.cfg.Net.RTT(m.Site)
	if r.best == 0 || took <= r.scaledByLoad(straggleFactor*r.best+straggleTrips*rtt+straggleSync) {
		return false
	}
	r.slow.note(m.Site)
	return true
}

// scaledByLoad stretches a time by the uploads under way, behind which one may have had to queue. In a bulk load the large
// disks are the busiest, and going round them would add to the load, and fill the small ones.
func (p *Publisher) scaledByLoad(alone time.Duration) time.Duration {
	return alone * time.Duration(max(1, p.uploads.Load()))
}

// slowSites remembers when each site last had a straggler.
type slowSites struct{ since sync.Map }

func (s *slowSites) note(site roster.Site) { s.since.Store(site, time.Now()) }

func (s *slowSites) has(site roster.Site) bool {
	since, ok := s.since.Load(site)
	return ok && time.Since(since.(time.Time)) < slowFor
}
