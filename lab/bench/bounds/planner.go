package bounds

import (
	"cmp"
	"container/heap"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/lab/bench/history"
)

// Plans is what a central planner achieves at several prices for a byte between sites, the lowest first. The dearer
// bytes are, the more of its disks go to saving them and not waits.
//
// The planner knows every read of the coming phase, and as the phase begins it fills the workload's disks at no cost
// in time. It is not allowed to move copies within a phase, since one that could time each fetch to its read would
// never wait at all. So it is a yardstick and not a proof: where demand moves within a phase, it can be beaten.
func (d *Demand) Plans() []Bound {
	// In seconds of waiting for a megabyte: from next to nothing, to much more than the wait for the same bytes.
	prices := []float64{0.0001, 0.01, 0.05, 0.25, 10}
	wants := make([][][]want, len(d.phases))
	for i, p := range d.phases {
		wants[i] = d.wants(p)
	}
	plans := make([]Bound, len(prices))
	var planning sync.WaitGroup
	for i, price := range prices {
		planning.Go(func() { plans[i] = d.follow(wants, price/1e6) })
	}
	planning.Wait()
	return plans
}

// Within picks the fastest plan that moves at most so many bytes between sites, or failing that the most frugal.
func Within(plans []Bound, bytes int64) Bound {
	return slices.MinFunc(plans, func(a, b Bound) int {
		return cmp.Or(cmp.Compare(max(bytes, a.IntersiteBytes), max(bytes, b.IntersiteBytes)), cmp.Compare(a.P99Ms, b.P99Ms))
	})
}

// A want is one site's demand for one block. A read's wait is shared out among the blocks that it waits for.
type want struct {
	site         int
	reads, waits float64
}

func (d *Demand) wants(p *phase) [][]want {
	wants := make([][]want, len(d.blocks))
	for _, r := range p.reads {
		for b := r.first; b < r.end; b++ {
			i := slices.IndexFunc(wants[b], func(w want) bool { return w.site == int(r.site) })
			if i < 0 {
				i = len(wants[b])
				wants[b] = append(wants[b], want{site: int(r.site)})
			}
			wants[b][i].reads++
			if b < r.waitEnd {
				wants[b][i].waits += 1 / float64(r.waitEnd-r.first)
			}
		}
	}
	return wants
}

// follow plans and scores each phase in turn.
func (d *Demand) follow(wants [][][]want, price float64) Bound {
	var s score
	before := d.bareFloor()
	for i, phase := range d.phases {
		if len(phase.reads) == 0 {
			continue
		}
		p := d.plan(wants[i], before, price)
		if phase.scored {
			for at, h := range p.held {
				if h != absent && before.held[at] == absent {
					s.bytes += d.blocks[at/p.sites].bytes
				}
			}
			s.bytes += phase.publishedBytes
			for _, r := range phase.reads {
				// A site's only copy is taken to be on another box, as it mostly would be.
				s.serve(d, p, r, func(b int32) bool { return p.of(b)[r.site] == everyBox || d.sites[r.site].Boxes == 1 })
			}
		}
		before = p
	}
	return s.bound()
}

// An offer is a copy that could be made, and what it was last found to save for each of its bytes.
type offer struct {
	gain  float64
	block int32
	want  *want
}

type offers []offer

func (o offers) Len() int           { return len(o) }
func (o offers) Less(i, j int) bool { return o[i].gain > o[j].gain }
func (o offers) Swap(i, j int)      { o[i], o[j] = o[j], o[i] }
func (o *offers) Push(x any)        { *o = append(*o, x.(offer)) }
func (o *offers) Pop() any {
	*o = (*o)[:len(*o)-1]
	return nil
}

// plan fills the disks greedily, the best saving for a byte first. A copy counts what it saves its neighbours too.
// Savings only shrink as copies are made, so only the best offer needs working out again (lazy greedy).
func (d *Demand) plan(wants [][]want, before placement, price float64) placement {
	p := d.bareFloor()
	room := slices.Clone(d.room)
	gain := func(b int32, w *want) float64 {
		held := p.of(b)
		bytes := d.blocks[b].bytes
		waited := bytes // a guess at what its readers wait for
		if bytes == blockBytes {
			waited = history.WaitBytes
		}
		if held[w.site] == once {
			return w.waits * d.trip(w.site, w.site, waited).Seconds() / float64(bytes) / float64(d.sites[w.site].Boxes) / spreadDiscount
		}
		var saved float64
		for _, other := range wants[b] {
			if other.waits > 0 {
				saved += other.waits * max(time.Duration(0), d.nearest(held, other.site, waited)-d.trip(other.site, w.site, waited)).Seconds()
			}
		}
		fetchesSaved := w.reads
		if before.of(b)[w.site] == absent {
			fetchesSaved--
		}
		return saved/float64(bytes) + price*fetchesSaved
	}
	var queue offers
	for b := range wants {
		for i := range wants[b] {
			queue = append(queue, offer{gain: gain(int32(b), &wants[b][i]), block: int32(b), want: &wants[b][i]})
		}
	}
	for heap.Init(&queue); len(queue) > 0; {
		o := &queue[0]
		held := &p.of(o.block)[o.want.site]
		bytes := d.blocks[o.block].bytes
		if *held == once {
			bytes *= int64(d.sites[o.want.site].Boxes - 1)
		}
		if *held == everyBox || bytes > room[o.want.site] {
			heap.Pop(&queue)
			continue
		}
		if now := gain(o.block, o.want); now >= o.gain {
			*held++
			room[o.want.site] -= bytes
		} else {
			o.gain = now
			heap.Fix(&queue, 0)
		}
	}
	return p
}

// spreadDiscount puts copies on every box of a site behind nearly all else. They do much for the mean wait, but a
// p99 is set by the reads that leave the site.
const spreadDiscount = 1000
