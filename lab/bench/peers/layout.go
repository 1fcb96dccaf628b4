package peers

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// maxShieldsPerSite bounds the connections inside a stadium, which grow as boxes times shields.
	maxShieldsPerSite = 32
	// sitesPerRegion is about how many sites share a regional parent.
	sitesPerRegion = 6
	// maxDetour is the most that a miss may lose by going through its regional parent.
	maxDetour = 10 * time.Millisecond
)

// A layout is an operator's plan for the hierarchy. It knows the network and where the riders are, but not what they will read.
type layout struct {
	origin string // a site
	// parents gives the site that a site's shields ask when they miss. Others ask the origin.
	parents map[string]workload.Site
}

func newLayout(w *workload.Workload, regions bool) layout {
	l := layout{origin: originSite(w), parents: map[string]workload.Site{}}
	if regions {
		l.chooseParents(w)
	}
	return l
}

// originSite has the largest uplink. Among equals, it is the one nearest to the boxes that have readers.
func originSite(w *workload.Workload) string {
	rtt := w.RoundTrips()
	read := map[string]bool{}
	for e, err := range w.Events {
		if err == nil && e.Op == workload.Get { // surveyRanges reports the error
			read[workload.SiteOf(e.Box)] = true
		}
	}
	remoteness := func(s workload.Site) (sum time.Duration) {
		for _, other := range w.Sites {
			if read[other.Name] {
				sum += rtt(s.Name, other.Name) * time.Duration(other.Boxes)
			}
		}
		return sum
	}
	return slices.MinFunc(w.Sites, func(a, b workload.Site) int {
		return cmp.Or(cmp.Compare(b.UplinkMbit, a.UplinkMbit), cmp.Compare(remoteness(a), remoteness(b)))
	}).Name
}

// chooseParents greedily picks the sites that bring the most boxes the closest to a cache.
// A parent must lie nearly on a child's way to the origin, and takes only the children that its uplink can feed.
func (l layout) chooseParents(w *workload.Workload) {
	const mbitPerChildBox = 25 // several times what a box's misses come to
	rtt := w.RoundTrips()
	taken := map[string]bool{l.origin: true}
	for range max(1, len(w.Sites)/sitesPerRegion) {
		var best workload.Site
		var bestChildren []workload.Site
		var bestGain time.Duration
		for _, parent := range w.Sites {
			if taken[parent.Name] {
				continue
			}
			saving := func(s workload.Site) time.Duration { return rtt(s.Name, l.origin) - rtt(s.Name, parent.Name) }
			var children []workload.Site
			var gain time.Duration
			room := int(parent.UplinkMbit / mbitPerChildBox)
			for _, s := range slices.SortedStableFunc(slices.Values(w.Sites), func(a, b workload.Site) int { return cmp.Compare(saving(b), saving(a)) }) {
				detour := rtt(parent.Name, l.origin) - saving(s)
				if s != parent && !taken[s.Name] && saving(s) > 0 && detour <= maxDetour && s.Boxes <= room {
					children = append(children, s)
					gain += saving(s) * time.Duration(s.Boxes)
					room -= s.Boxes
				}
			}
			if gain > bestGain {
				best = parent
				bestChildren = children
				bestGain = gain
			}
		}
		taken[best.Name] = true
		for _, child := range bestChildren {
			taken[child.Name] = true
			l.parents[child.Name] = best
		}
	}
}

// shields are the boxes among which a site's objects are hashed.
func shields(site workload.Site) []string {
	return site.BoxNames()[:min(site.Boxes, maxShieldsPerSite)]
}
