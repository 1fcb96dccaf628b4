package rules

import "time"

// A Neighbour is another site, and how many readers it has for each of this one's.
type Neighbour struct {
	RTT    time.Duration
	Weight float64
}

// forOthers is what a copy here would save the neighbours for each read here, if their next copy is as far as ours.
func (t *Table) forOthers(e *entry, trip Trip) (sum float64) {
	for _, n := range t.Neighbours {
		if !trip.Uplink || n.RTT > t.slow {
			break
		}
		near := waitCost(t.Links.Site+n.RTT+wire(e.bytes, t.Links.UplinkBytesPerSecond), t.slow)
		sum += n.Weight * float64(max(0, waitCost(trip.Delay, t.slow)-near)*max(0, 1-near))
	}
	return sum
}
