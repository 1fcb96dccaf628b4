// Package bounds works out, from a workload alone, how fast its reads could be. It gives two yardsticks: the links
// alone, and a planner that knows the future. Neither has queues, TCP, faults or any cost in CPU, and neither knows
// anything of how Tidewater places copies.
package bounds

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// blockBytes is the unit in which objects are held. Four of them cover a wait.
	blockBytes  = history.WaitBytes / 4
	floorCopies = 3
	// A new version is read from currentAfter its publish began, which leaves a planner time to send it.
	currentAfter = time.Second
	// mostReads and mostSites keep the working out to seconds.
	mostReads = 10_000_000
	mostSites = 128
)

// ErrTooLarge is returned for a workload whose bounds would take too long to work out.
var ErrTooLarge = errors.New("the workload has too many reads or sites for its bounds to be worked out")

// A Demand is a workload's reads, as blocks asked for at sites.
type Demand struct {
	sites []workload.Site
	rtt   [][]time.Duration
	// room is what each site's disks have left, once the floor has taken the same share of every disk.
	room   []int64
	blocks []block
	phases []*phase
}

type block struct {
	bytes int64
	floor []int // sites
}

type phase struct {
	scored bool
	reads  []read
	// publishedBytes cross between sites to make the floors of new versions.
	publishedBytes int64
}

// A read covers the blocks from first to before end, and waits for those before waitEnd.
type read struct {
	site, box           int32
	first, waitEnd, end int32
	waitBytes           int32
}

// A version's blocks are numbered from first.
type version struct {
	from  time.Duration
	first int32
	bytes int64
}

// NewDemand reads through a workload's events.
func NewDemand(w *workload.Workload) (*Demand, error) {
	if len(w.Sites) > mostSites {
		return nil, ErrTooLarge
	}
	d := &Demand{sites: w.Sites, phases: []*phase{{scored: true}}}
	boxes := map[string]read{}
	rtt := w.RoundTrips()
	for s, site := range w.Sites {
		d.rtt = append(d.rtt, nil)
		for _, other := range w.Sites {
			d.rtt[s] = append(d.rtt[s], rtt(site.Name, other.Name))
		}
		for i, name := range site.BoxNames() {
			boxes[name] = read{site: int32(s), box: int32(i)}
		}
	}
	rng := rand.New(rand.NewPCG(1, 1))
	versions := map[string][]version{}
	reads := 0
	for _, o := range w.Objects {
		versions[o.Name] = []version{d.publish(rng, 0, o.Bytes)}
	}
	for e, err := range w.Events {
		if err != nil {
			return nil, err
		}
		p := d.phases[len(d.phases)-1]
		switch e.Op {
		case workload.Phase:
			d.phases = append(d.phases, &phase{scored: e.Arg != workload.Warmup})
		case workload.Put:
			versions[e.Object] = append(versions[e.Object], d.publish(rng, e.At+currentAfter, e.Count()))
			p.publishedBytes += (floorCopies - 1) * e.Count()
		case workload.Get:
			all := versions[e.Object]
			for len(all) > 1 && all[1].from <= e.At {
				all = all[1:]
			}
			versions[e.Object] = all
			if len(all) == 0 {
				continue
			}
			reads++
			if reads > mostReads {
				return nil, ErrTooLarge
			}
			if r, ok := all[0].locate(e, boxes[e.Box]); ok {
				p.reads = append(p.reads, r)
			}
		}
	}
	d.leaveRoom()
	return d, nil
}

// publish adds a version's blocks, with a floor on sites drawn in proportion to their disks.
func (d *Demand) publish(rng *rand.Rand, from time.Duration, bytes int64) version {
	var floor []int
	for range min(floorCopies, len(d.sites)) {
		best := 0
		soonest := 0.0
		for s, site := range d.sites {
			if t := rng.ExpFloat64() / (float64(site.Boxes) * site.DiskMB); !slices.Contains(floor, s) && (soonest == 0 || t < soonest) {
				best = s
				soonest = t
			}
		}
		floor = append(floor, best)
	}
	v := version{from: from, first: int32(len(d.blocks)), bytes: bytes}
	for ; bytes > 0; bytes -= blockBytes {
		d.blocks = append(d.blocks, block{min(bytes, blockBytes), floor})
	}
	return v
}

// locate fills in the blocks of a get. ok is false if it has no bytes.
func (v version) locate(e workload.Event, r read) (_ read, ok bool) {
	var first int64
	end := v.bytes
	if asked, ok := e.Range(); ok {
		first = asked.First
		end = min(asked.Last, v.bytes-1) + 1
	}
	if first >= end {
		return r, false
	}
	wait := min(end-first, history.WaitBytes)
	blockOf := func(offset int64) int32 { return v.first + int32(offset/blockBytes) }
	r.first = blockOf(first)
	r.waitEnd = blockOf(first+wait-1) + 1
	r.end = blockOf(end-1) + 1
	r.waitBytes = int32(wait)
	return r, true
}

func (d *Demand) leaveRoom() {
	var floor, disks float64
	for _, b := range d.blocks {
		floor += floorCopies * float64(b.bytes)
	}
	for _, site := range d.sites {
		disks += float64(site.Boxes) * float64(site.DiskBytes())
	}
	for _, site := range d.sites {
		d.room = append(d.room, int64(max(0, 1-floor/disks)*float64(site.Boxes)*float64(site.DiskBytes())))
	}
}
