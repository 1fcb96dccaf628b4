package rules

import (
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A Viewpoint is one site's round trips to the others. A sample of them stands for all readers.
type Viewpoint struct {
	// Weight is how many readers it stands for.
	Weight float64
	RTT    map[roster.Site]time.Duration
}

// unseen is assumed for a site that a viewpoint has not measured. It measures the nearest first.
const unseen = 60 * time.Millisecond

// Reach is how far a floor on these boxes would be from its readers: the one wait that would
// cost as much as all of theirs do. An object's first read anywhere has only the floor to go
// to, so where few objects are read twice this decides the slowest hundredth.
func Reach(floor []roster.Member, from []Viewpoint) time.Duration {
	var cost, weight float64
	for _, view := range from {
		nearest := unseen
		for _, m := range floor {
			if rtt, ok := view.RTT[m.Site]; ok {
				nearest = min(nearest, rtt)
			}
		}
		cost, weight = cost+view.Weight*float64(WaitCost(nearest)), weight+view.Weight
	}
	if weight == 0 {
		return 0
	}
	return waitFor(Cost(cost / weight))
}
