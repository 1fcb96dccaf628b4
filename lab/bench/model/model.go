// Package model plays a workload against the production placement rules in seconds, with no
// processes. It models round trips, time on the wire, disks and the lateness of scent. It has
// no queues, faults or control traffic, so it ranks rules and predicts no real figure.
package model

import (
	"fmt"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/lab/bench/workload"
)

// Options switch mechanisms off, one at a time.
type Options struct {
	RandomFloor  bool // choose floors without regard to where readers are
	NoScent      bool // misses go to the floor
	NoAhead      bool // copies only ride on reads
	NoSuccession bool
	NoSiblings   bool // a name that nobody has read is never pulled
	// Planner also works out Figures.AgainstPlanner, which is slow for more than a few sites.
	Planner bool
}

// Figures are a model run's, after the warmup except for the bytes.
type Figures struct {
	P99, P999, WorstSiteP99 time.Duration
	// RemoteShare is the share of reads that left their site.
	RemoteShare                         float64
	ServedBytes, ReadBytes, PulledBytes int64
	WastedBytes                         int64
	// CacheBytes is what caches in front of an origin would move, if a site's boxes shared their disks perfectly.
	CacheBytes int64
	// Cost is the mean placement.WaitCost of a read.
	Cost float64
	// AgainstPlanner is the cost of the placement that emerged, over that of a central planner's.
	AgainstPlanner float64

	warmServedBytes, warmPulledBytes int64 // when the warmup ended
}

func (f Figures) String() string {
	return fmt.Sprintf("p99 %5.1f ms  p99.9 %5.1f  worst site %5.1f  remote %4.1f%%  cost %5.2f  between sites %5d MB, %.3f of caches'  wasted %4.1f%%  pulled %3.1f%% of served after the warmup",
		f.P99.Seconds()*1e3, f.P999.Seconds()*1e3, f.WorstSiteP99.Seconds()*1e3, 100*f.RemoteShare, f.Cost, (f.ReadBytes+f.PulledBytes)/1e6,
		float64(f.ReadBytes+f.PulledBytes)/float64(f.CacheBytes), 100*float64(f.WastedBytes)/float64(f.ReadBytes+f.PulledBytes),
		100*float64(f.PulledBytes-f.warmPulledBytes)/float64(f.ServedBytes-f.warmServedBytes))
}

type network struct {
	Options
	scales  placement.Scales
	now     time.Duration
	members *roster.Roster
	family  *custody.Family
	views   []placement.Viewpoint
	sites   map[roster.Site]*site
	origin  *site // where the peers would have theirs: on the largest uplink
	boxes   map[roster.Box]*box
	newest  map[object.Name]object.Record
	records []object.Record // by version
	copies  map[object.Piece][]*held
	news    map[time.Duration][]func() // by the tick at which it arrives
	books   placement.Books            // everyone's, as last heard
	figures Figures
}

type site struct {
	name           roster.Site
	index          int
	bytesPerSecond float64
	rtt            []time.Duration // by index
	ring           []int           // by index
	waits          []time.Duration
}

// trip is how long bytes take to come from a site.
func (s *site) trip(from *site, bytes int64) time.Duration {
	if from == s {
		return s.rtt[s.index]
	}
	return s.rtt[from.index] + time.Duration(float64(bytes)/min(s.bytesPerSecond, from.bytesPerSecond)*float64(time.Second))
}

// tick is the grain of the model's clock for everything but reads.
const tick = 500 * time.Millisecond

// booksLateness is about how old the books are that a box has heard.
const booksLateness = 2 * time.Second

// Run plays w.
func Run(w *workload.Workload, o Options) (Figures, error) {
	n := newNetwork(w, o)
	for _, o := range w.Objects {
		n.publish(object.Name(o.Name), o.Bytes, roster.Site(o.Site))
	}
	start, scored := n.now, false
	for e, err := range w.Events {
		if err != nil {
			return Figures{}, err
		}
		n.advance(start + e.At)
		switch e.Op {
		case workload.Phase:
			if scored = e.Arg != workload.Warmup; scored && n.figures.warmServedBytes == 0 {
				n.figures.warmServedBytes, n.figures.warmPulledBytes = n.figures.ServedBytes, n.figures.PulledBytes
			}
		case workload.Put:
			n.publish(object.Name(e.Object), e.Count(), n.boxes[roster.Box(e.Box)].Site)
		case workload.Get:
			rec, ok := n.newest[object.Name(e.Object)]
			span := object.Span{Length: rec.Size}
			if r, ranged := e.Range(); ranged {
				span = object.Span{Offset: r.First, Length: min(r.Last+1, rec.Size) - r.First}
			}
			if at := n.boxes[roster.Box(e.Box)]; ok && span.Length > 0 {
				if wait := n.read(at, rec, span); scored {
					at.site.waits = append(at.site.waits, wait)
				}
			}
		}
	}
	figures := n.summarise()
	if o.Planner {
		figures.AgainstPlanner = n.againstPlanner()
	}
	return figures, nil
}

func newNetwork(w *workload.Workload, o Options) *network {
	n := &network{
		Options: o, scales: placement.Scales{Idle: placement.DefaultIdle}, now: tick,
		sites: map[roster.Site]*site{}, boxes: map[roster.Box]*box{}, newest: map[object.Name]object.Record{},
		records: []object.Record{{}}, copies: map[object.Piece][]*held{}, news: map[time.Duration][]func(){},
	}
	var members []roster.Member
	rtt, widest := w.RoundTrips(), 0.0
	for i, s := range w.Sites {
		here := &site{name: roster.Site(s.Name), index: i, bytesPerSecond: min(s.UplinkMbit, s.BoxMbit) * 1e6 / 8}
		view := placement.Viewpoint{Weight: float64(s.Boxes), RTT: map[roster.Site]time.Duration{}}
		for _, other := range w.Sites {
			here.rtt = append(here.rtt, rtt(s.Name, other.Name))
			view.RTT[roster.Site(other.Name)] = rtt(s.Name, other.Name)
		}
		sorted := slices.Sorted(slices.Values(here.rtt))
		for _, d := range here.rtt {
			rank, _ := slices.BinarySearch(sorted, d)
			here.ring = append(here.ring, placement.Ring(max(0, rank-1)))
		}
		if s.UplinkMbit > widest {
			n.origin, widest = here, s.UplinkMbit
		}
		n.sites[here.name], n.views = here, append(n.views, view)
		for _, name := range s.BoxNames() {
			m := roster.Member{Box: roster.Box(name), Site: here.name, DiskBytes: s.DiskBytes()}
			members, n.boxes[m.Box] = append(members, m), newBox(n, m, here)
		}
	}
	n.members = roster.New(members)
	n.family = custody.NewFamily(n.members)
	return n
}

func (n *network) advance(to time.Duration) {
	for next := n.now.Truncate(tick) + tick; next <= to; next += tick {
		n.now = next
		for _, arrive := range n.news[next] {
			arrive()
		}
		delete(n.news, next)
		if next%booksLateness == 0 {
			n.books = placement.Books{}
			for _, m := range n.members.Members() {
				n.books = n.books.Plus(n.boxes[m.Box].allowance.Books())
			}
		}
		for i, m := range n.members.Members() {
			if (int(next/tick)+i)%int(placement.SweepEvery/tick) == 0 {
				n.boxes[m.Box].sweep()
			}
		}
	}
	n.now = to
}

func (n *network) publish(name object.Name, size int64, home roster.Site) {
	previous := n.newest[name]
	rec := object.Record{Name: name, Version: object.Version(len(n.records)), Size: size, PublishedUnixMs: n.now.Milliseconds()}
	need := custody.Need{Bytes: size, Home: home, Seed: uint64(rec.Version), Prospect: func(m roster.Member) custody.Prospect {
		return custody.Prospect{FloorBytes: n.boxes[m.Box].floorBytes}
	}}
	for _, m := range n.family.Choose(need) {
		rec.Holders = append(rec.Holders, m.Box)
		n.boxes[m.Box].floorBytes += size
	}
	n.newest[name], n.records = rec, append(n.records, rec)
	for _, s := range n.members.Sites() {
		n.lead(n.sites[s], rec, 0).published(rec, previous)
	}
}

func (n *network) lead(s *site, rec object.Record, piece int) *box {
	return n.boxes[roster.Pick(n.members.In(s.name), uint64(rec.Name.LeadKey(piece)), 1)[0].Box]
}

// lateness is how long news takes between two sites, and whether it arrives at all.
func (n *network) lateness(a, b *site, rings int) (time.Duration, bool) {
	ring := min(a.ring[b.index], b.ring[a.index])
	return tick + tick<<ring/2, ring < rings
}

// nearest is the copy of a piece that a site would go to, and the trips to it and to the next best.
func (n *network) nearest(s *site, rec object.Record, piece int) (from *held, best, next placement.Trip) {
	best, next = placement.Trip{Delay: time.Second}, placement.Trip{Delay: time.Second}
	consider := func(at *site, h *held) {
		trip := placement.Trip{Delay: s.trip(at, rec.PieceSpan(piece).Length), Uplink: at != s}
		if trip.Delay < best.Delay {
			from, best, next = h, trip, best
		} else if trip.Delay < next.Delay {
			next = trip
		}
	}
	for _, holder := range rec.Holders {
		consider(n.boxes[holder].site, nil)
	}
	for _, h := range n.copies[object.Piece{Version: rec.Version, Index: piece}] {
		if late, heard := n.lateness(s, h.box.site, placement.CopyRings); heard && !n.NoScent && h.box.site != s && h.since+late <= n.now {
			consider(h.box.site, h)
		}
	}
	return from, best, next
}

func (n *network) read(at *box, rec object.Record, span object.Span) (wait time.Duration) {
	n.figures.ServedBytes += span.Length
	at.allowance.Served(span.Length)
	for piece := int(span.Offset / object.PieceBytes); int64(piece)*object.PieceBytes < span.End(); piece++ {
		starts := int64(piece)*object.PieceBytes < span.Offset+waitBytes
		lead := n.lead(at.site, rec, piece)
		delay := lead.use(rec, piece, starts)
		if lead != at && delay == 0 {
			delay += at.site.rtt[at.site.index]
		}
		if starts {
			wait = max(wait, delay)
		}
	}
	return wait
}

// waitBytes is how much of a read its wait covers.
const waitBytes = 256_000

func (n *network) summarise() Figures {
	f := n.figures
	rank := func(waits []time.Duration, share float64) time.Duration {
		if slices.Sort(waits); len(waits) == 0 {
			return 0
		}
		return waits[int(share*float64(len(waits)))]
	}
	var all []time.Duration
	for _, s := range n.sites {
		f.WorstSiteP99 = max(f.WorstSiteP99, rank(s.waits, 0.99))
		all = append(all, s.waits...)
		for _, wait := range s.waits {
			f.Cost += float64(placement.WaitCost(wait))
			if wait > s.rtt[s.index] {
				f.RemoteShare++
			}
		}
	}
	f.P99, f.P999 = rank(all, 0.99), rank(all, 0.999)
	f.RemoteShare, f.Cost = f.RemoteShare/float64(len(all)), f.Cost/float64(len(all))
	return f
}
