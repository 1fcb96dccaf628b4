package mesh

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// A site is pinged once in each period. Periods double from one tick to maxPeriod: the first
	// samples are taken while boxes start, and are slow, so they must soon be bettered.
	maxPeriod = 2 * time.Minute
	// The round trip is the least of the last few periods', so a route that has grown longer shows in a quarter of an hour.
	periodsKept = 8
	// maxSampleBytes is the largest call whose transit also counts as a sample.
	maxSampleBytes = 2 << 10
	// A round trip is published again when it has moved by one part in republishParts.
	republishParts = 32
	// longestTold bounds what a site-mate can make this box believe, and so wait. It is more than a satellite takes.
	longestTold = time.Second
)

// A roundTrip estimates the delay to one site. Queues and busy processors only ever add to it, so it keeps minima.
type roundTrip struct {
	mu       sync.Mutex
	least    [periodsKept]time.Duration // zero for none
	at       int
	period   time.Duration
	nextPing time.Time

	// told is what the site's gateway has reported, or zero. It is guarded by Mesh.mu.
	told time.Duration
}

// due reports whether to ping the site now, and if so begins a period.
func (t *roundTrip) due(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Before(t.nextPing) {
		return false
	}
	t.period = min(max(2*t.period, tick), maxPeriod)
	t.nextPing = now.Add(t.period - tick/2)
	if t.least[t.at] != 0 { // a site that is cut off keeps what it had
		t.at = (t.at + 1) % periodsKept
		t.least[t.at] = 0
	}
	return true
}

func (t *roundTrip) sample(rtt time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if least := &t.least[t.at]; *least == 0 || rtt < *least {
		*least = rtt
	}
}

// estimate is zero until there is a sample.
func (t *roundTrip) estimate() (rtt time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, least := range t.least {
		if least != 0 && (rtt == 0 || least < rtt) {
			rtt = least
		}
	}
	return rtt
}

// roundTrips holds every site's estimate, and publishes them in a form that the read path can use without a lock.
type roundTrips struct {
	table atomic.Pointer[tripTable]
	// These are guarded by Mesh.mu.
	bySite      map[roster.Site]*roundTrip
	publishedAt time.Time
}

// A tripTable never changes.
type tripTable struct {
	bySite     map[roster.Site]time.Duration
	neighbours []peer.Neighbour
}

func (r *roundTrips) of(site roster.Site) *roundTrip {
	if r.bySite[site] == nil {
		r.bySite[site] = &roundTrip{}
	}
	return r.bySite[site]
}

func (r *roundTrips) published() *tripTable { return r.table.Load() }

// publish makes a new table if the old one is out of date. A site that the roster doesn't list is left out.
// This box's own samples count while it is connected to the site, since only then are they renewed.
func (r *roundTrips) publish(own roster.Site, members *roster.Roster, crossings map[roster.Site][]*connection) {
	current := func(site roster.Site) time.Duration {
		trip := r.bySite[site]
		switch {
		case len(members.In(site)) == 0:
			return 0
		case len(crossings[site]) > 0:
			return cmp.Or(trip.estimate(), trip.told)
		}
		return cmp.Or(trip.told, trip.estimate())
	}
	changed := false
	for site := range r.bySite {
		old := r.published().bySite[site]
		changed = changed || (current(site)-old).Abs() > old/republishParts
	}
	if !changed {
		return
	}
	table := &tripTable{bySite: make(map[roster.Site]time.Duration, len(r.bySite))}
	for site := range r.bySite {
		if rtt := current(site); rtt != 0 {
			table.bySite[site] = rtt
			if site != own {
				table.neighbours = append(table.neighbours, peer.Neighbour{Site: site, RTT: rtt})
			}
		}
	}
	slices.SortFunc(table.neighbours, func(a, b peer.Neighbour) int {
		return cmp.Or(cmp.Compare(a.RTT, b.RTT), cmp.Compare(a.Site, b.Site))
	})
	r.table.Store(table)
}
