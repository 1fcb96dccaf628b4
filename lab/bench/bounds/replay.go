package bounds

import (
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A Bound is what a yardstick does after the warmup.
type Bound struct {
	P99Ms float64 `json:"p99_ms"`
	// LeftSite is the share of reads whose wait needed another site.
	LeftSite       float64 `json:"left_site"`
	IntersiteBytes int64   `json:"intersite_bytes"`
}

// A holding is how many copies of a block a site has.
type holding uint8

const (
	absent holding = iota
	once
	everyBox
)

// A placement has a holding for each block and site.
type placement struct {
	sites int
	held  []holding
}

func (p placement) of(block int32) []holding { return p.held[int(block)*p.sites:][:p.sites] }

func (d *Demand) bareFloor() placement {
	p := placement{len(d.sites), make([]holding, len(d.blocks)*len(d.sites))}
	for b, block := range d.blocks {
		for _, s := range block.floor {
			p.of(int32(b))[s] = once
		}
	}
	return p
}

// trip is the time to fetch bytes from a box of another site, or of the same.
func (d *Demand) trip(to, from int, bytes int64) time.Duration {
	mbit := min(d.sites[to].BoxMbit, d.sites[from].BoxMbit)
	if to != from {
		mbit = min(mbit, d.sites[to].UplinkMbit, d.sites[from].UplinkMbit)
	}
	return d.rtt[to][from] + workload.SendTime(bytes, mbit)
}

// nearest is the shortest trip to a site that holds a block. The floor sees to it that one does.
func (d *Demand) nearest(held []holding, to int, bytes int64) time.Duration {
	if held[to] != absent {
		return d.trip(to, to, bytes)
	}
	best := time.Hour
	for from, h := range held {
		if h != absent {
			best = min(best, d.trip(to, from, bytes))
		}
	}
	return best
}

// A score gathers the scored reads.
type score struct {
	waits []time.Duration
	left  int
	bytes int64
}

// serve scores a read. onBox says whether a site's copy of a block is on the box that was asked.
func (s *score) serve(d *Demand, p placement, r read, onBox func(block int32) bool) {
	var wait time.Duration
	left := false
	for b := r.first; b < r.end; b++ {
		here := p.of(b)[r.site] != absent
		if !here {
			s.bytes += d.blocks[b].bytes
		}
		if b < r.waitEnd && !(here && onBox(b)) {
			wait = max(wait, d.nearest(p.of(b), int(r.site), int64(r.waitBytes)))
			left = left || !here
		}
	}
	s.waits = append(s.waits, wait)
	if left {
		s.left++
	}
}

func (s *score) bound() Bound {
	if len(s.waits) == 0 {
		return Bound{}
	}
	slices.Sort(s.waits)
	return Bound{
		P99Ms:          history.Ms(s.waits[(99*len(s.waits)+99)/100-1]),
		LeftSite:       float64(s.left) / float64(len(s.waits)),
		IntersiteBytes: s.bytes,
	}
}

// LinksAlone is the wait when nothing but distance is in the way: disks have no limit, so a box keeps all that it
// has read, and what it lacks comes from the nearest copy. Only a copy made ahead of its first read can beat it.
func (d *Demand) LinksAlone() Bound {
	type boxBlock struct{ site, box, block int32 }
	p := d.bareFloor()
	kept := map[boxBlock]bool{}
	var s score
	for _, phase := range d.phases {
		for _, r := range phase.reads {
			if phase.scored {
				s.serve(d, p, r, func(b int32) bool {
					return d.sites[r.site].Boxes == 1 || kept[boxBlock{site: r.site, box: r.box, block: b}]
				})
			}
			for b := r.first; b < r.end; b++ {
				p.of(b)[r.site] = once
				kept[boxBlock{site: r.site, box: r.box, block: b}] = true
			}
		}
		if phase.scored {
			s.bytes += phase.publishedBytes
		}
	}
	return s.bound()
}
