// Package model plays a workload against the production placement rules in seconds, with no processes. It models round
// trips, each uplink's two queues, orders, disks and the lateness of gossip. It has no TCP, faults or control traffic, so it
// ranks rules and predicts no real figure.
package model

import (
	"container/heap"
	"maps"
	"math/rand/v2"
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
	NoNeighbours bool // sites know nothing of each other's copies
	NoNews       bool // nor of each other's reads
	NoNextRange  bool
	NoTrains     bool // a site knows nothing of the ranges that its neighbours read
	NoSteps      bool // a name says nothing of those with nearby numbers
	NoSuccession bool
	NoSiblings   bool // a new name is not guessed at
	NoFill       bool // nothing is prefetched but on a hint or a new version
	NoPool       bool // each box has a price of its own
	NoOrders     bool
	NoLessons    bool // each box learns alone
	NoSpares     bool // a site keeps one copy of a piece, however hot
	// Relayed has every far request go through relays, as it would among thousands of boxes.
	Relayed bool
}

const (
	// tick is how often a box reviews its table.
	tick = 500 * time.Millisecond
	// gossipDelay is how long news takes from one site's box to another's, and gossipSites how many sites hear it.
	gossipDelay = 1500 * time.Millisecond
	gossipSites = 24
	// lessonGap is the least time between a box's askings for lessons.
	lessonGap = 5 * time.Second
	// A box's budget for background work leaves so many messages for guesses.
	savedMessages   = 600
	messagesPerTick = 8
	messagesPerRead = 4
	// ledgerDelay is how long a box takes to hear of a publish.
	ledgerDelay = 50 * time.Millisecond
)

type network struct {
	Options
	now      time.Duration
	sites    []*site
	boxes    map[string]*box
	all      []*box
	newest   map[object.Name]object.Record
	names    []object.Name   // in order
	records  []object.Record // by version
	floors   [][]*box        // by version
	family   *custody.Family
	series   map[seriesID]*series
	episodes map[object.Version]episode
	random   *rand.Rand
	later    eventQueue
	tally    tally
}

type site struct {
	index                    int
	members                  []roster.Member
	uplinkSpeed, insideSpeed float64         // bytes a second
	rtt                      []time.Duration // by index
	inbound, outbound        link
	hearers                  []*site
	// nearest has the other sites, in order.
	nearest []roster.Site
	trains  *placement.Trains
	// nearby has, for each piece, the other sites that this one has heard to hold it.
	nearby map[object.Piece][]*site
}

func wire(bytes int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
}

// trip is how long bytes take to come from a site.
func (s *site) trip(from *site, bytes int64) time.Duration {
	if from == s {
		return s.rtt[s.index] + wire(bytes, s.insideSpeed)
	}
	return s.rtt[from.index] + wire(bytes, min(s.uplinkSpeed, from.uplinkSpeed))
}

// Run plays w.
func Run(w *workload.Workload, o Options) (Figures, error) {
	n := newNetwork(w, o)
	for _, o := range w.Objects {
		n.record(object.Name(o.Name), o.Bytes, roster.Site(o.Site))
	}
	n.names = slices.Sorted(maps.Keys(n.newest))
	for e, err := range w.Events {
		if err != nil {
			return Figures{}, err
		}
		n.advance(e.At)
		switch e.Op {
		case workload.Phase:
			n.tally.scored = e.Arg != workload.Warmup
		case workload.Put:
			n.publish(object.Name(e.Object), e.Count(), n.boxes[e.Box])
		case workload.Get:
			rec, ok := n.newest[object.Name(e.Object)]
			span := object.Span{Length: rec.Size}
			if r, ranged := e.Range(); ranged {
				span = object.Span{Offset: r.First, Length: min(r.Last+1, rec.Size) - r.First}
			}
			if ok && span.Length > 0 {
				n.read(e.Client, n.boxes[e.Box], rec, span)
			}
		}
	}
	return n.tally.figures(n.all), nil
}

func newNetwork(w *workload.Workload, o Options) *network {
	n := &network{
		Options: o, boxes: map[string]*box{}, newest: map[object.Name]object.Record{},
		records: []object.Record{{}}, floors: [][]*box{nil},
		random: rand.New(rand.NewPCG(1, 1)),
		series: map[seriesID]*series{}, episodes: map[object.Version]episode{},
	}
	scales := placement.Scales{Idle: time.Duration(float64(placement.DefaultIdle) / max(1, w.Compression))}
	rtt := w.RoundTrips()
	for i, s := range w.Sites {
		here := &site{
			index:       i,
			uplinkSpeed: min(s.UplinkMbit, s.BoxMbit) * 1e6 / 8,
			inbound:     link{speed: s.UplinkMbit * 1e6 / 8},
			outbound:    link{speed: s.UplinkMbit * 1e6 / 8},
			insideSpeed: s.BoxMbit * 1e6 / 8,
			nearby:      map[object.Piece][]*site{},
			trains:      placement.NewTrains(uint64(i)),
		}
		for _, other := range w.Sites {
			here.rtt = append(here.rtt, rtt(s.Name, other.Name))
		}
		for _, name := range s.BoxNames() {
			m := roster.Member{Box: roster.Box(name), Site: roster.Site(s.Name), DiskBytes: s.DiskBytes()}
			b := newBox(n, m, here, scales)
			here.members = append(here.members, m)
			n.boxes[name] = b
			n.all = append(n.all, b)
			n.after(tick*time.Duration(len(here.members))/time.Duration(s.Boxes), b.tick)
		}
		n.sites = append(n.sites, here)
	}
	for _, s := range n.sites {
		others := slices.DeleteFunc(slices.Clone(n.sites), func(other *site) bool { return other == s })
		slices.SortFunc(others, func(a, b *site) int { return int(s.rtt[a.index] - s.rtt[b.index]) })
		for _, near := range others[:min(len(others), gossipSites)] {
			near.hearers = append(near.hearers, s)
			s.nearest = append(s.nearest, near.name())
		}
	}
	var members []roster.Member
	for _, b := range n.all {
		members = append(members, b.Member)
	}
	n.family = custody.NewFamily(roster.New(members))
	n.tally.open(w, n)
	if !o.NoPool {
		n.pool()
	}
	return n
}

// pool has each box hear the sum of its neighbourhood's accounts, a little late.
func (n *network) pool() {
	sums := make([]placement.Account, len(n.sites))
	for _, b := range n.all {
		for _, s := range append(slices.Clip(b.site.hearers), b.site) {
			if b.awake {
				sums[s.index].Add(b.table.Account(), 1)
			}
		}
	}
	n.after(gossipDelay, func() {
		for _, b := range n.all {
			b.table.Pool(sums[b.site.index])
		}
	})
	n.after(tick, n.pool)
}

// record enters a version, with its floor where custody would put it.
func (n *network) record(name object.Name, size int64, home roster.Site) object.Record {
	rec := object.Record{Name: name, Version: object.Version(len(n.records)), Size: size}
	need := custody.Need{Bytes: size, Home: home, Seed: uint64(rec.Version), Candidate: func(m roster.Member) custody.Candidate {
		return custody.Candidate{FloorBytes: n.boxes[string(m.Box)].floorBytes}
	}}
	var floor []*box
	for _, m := range n.family.Choose(need) {
		b := n.boxes[string(m.Box)]
		b.floorBytes += size
		floor = append(floor, b)
		b.makeWay()
	}
	n.newest[name] = rec
	n.records = append(n.records, rec)
	n.floors = append(n.floors, floor)
	return rec
}

func (n *network) publish(name object.Name, size int64, publisher *box) {
	home := publisher.site
	previous, isRewrite := n.newest[name]
	rec := n.record(name, size, home.name())
	if at, known := slices.BinarySearch(n.names, name); !known {
		n.names = slices.Insert(n.names, at, name)
	}
	var saved time.Duration
	for _, b := range n.floors[rec.Version] {
		if b.site != home {
			saved = max(saved, n.carry(home, b.site, size, rest))
		}
	}
	n.tally.published(home, size, saved)
	covered := n.dispatch(rec, isRewrite, publisher)
	n.after(ledgerDelay, func() {
		for _, b := range n.all {
			b.published(rec, previous, covered[b.site])
		}
	})
}

func (n *network) lead(s *site, rec object.Record, piece int) *box {
	lead, _ := placement.Lead(s.members, rec.Name.LeadKey(piece), nil)
	return n.boxes[string(lead.Box)]
}

// floorFor is the floor copy that is nearest to a site.
func (n *network) floorFor(s *site, rec object.Record) *box {
	return slices.MinFunc(n.floors[rec.Version], func(a, b *box) int { return int(s.rtt[a.site.index] - s.rtt[b.site.index]) })
}

// source is the box that a site would ask for chunks of a piece: one with a floor copy, or a neighbour's lead.
// lost is the round trips to neighbours that it would ask first, and that turn out to lack them.
func (n *network) source(s *site, rec object.Record, piece int, chunks object.ChunkSet, bytes int64) (from *box, lost time.Duration) {
	p := object.Piece{Version: rec.Version, Index: piece}
	boxes := slices.Clone(n.floors[rec.Version])
	for _, other := range s.nearby[p] {
		boxes = append(boxes, n.lead(other, rec, piece))
	}
	slices.SortStableFunc(boxes, func(a, b *box) int { return int(s.trip(a.site, bytes) - s.trip(b.site, bytes)) })
	for _, from = range boxes {
		if slices.Contains(n.floors[rec.Version], from) || chunks&^from.copies[p].held == 0 {
			break
		}
		lost += s.rtt[from.site.index]
	}
	return from, lost
}

func (n *network) read(client int64, at *box, rec object.Record, span object.Span) {
	var wait, finish time.Duration
	left := false
	first, end := span.Pieces()
	for piece := first; piece < end; piece++ {
		reading := placement.Reading{
			Piece: object.Piece{Version: rec.Version, Index: piece}, Chunks: span.In(piece), Start: span.Start().In(piece),
			Short: span.IsShort(), ByClient: true,
		}
		delay, remote := at.read(rec, reading, span.Start().Length)
		finish = max(finish, delay)
		if reading.Start != 0 {
			wait = max(wait, delay)
			left = left || remote
		}
	}
	cause := n.tally.classify(client, at.site, rec, span)
	if !left {
		cause = Hit
	}
	n.tally.read(at.site, rec, span, outcome{wait: wait, finish: finish, cause: cause}, n.now)
	at.spent = max(0, at.spent-messagesPerRead)
	at.buyCredit(rec)
	if span.Offset == 0 {
		at.readName(rec.Name)
	}
	if !n.NoNextRange && n.floorFor(at.site, rec) != at {
		facts := func(piece int) placement.Facts { return at.facts(rec, piece) }
		for _, p := range at.table.ExpectAfter(rec, span, facts, n.now) {
			at.prefetch(p, rest)
		}
	}
	if !n.NoTrains && placement.Travels(rec, span) {
		n.handOver(at.site, placement.Range{Version: rec.Version, Span: span})
	}
}

type scheduled struct {
	at time.Duration
	do func()
}

type eventQueue []scheduled

func (a eventQueue) Len() int           { return len(a) }
func (a eventQueue) Less(i, j int) bool { return a[i].at < a[j].at }
func (a eventQueue) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *eventQueue) Push(x any)        { *a = append(*a, x.(scheduled)) }

func (a *eventQueue) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (n *network) after(d time.Duration, do func()) { heap.Push(&n.later, scheduled{n.now + d, do}) }

func (n *network) advance(to time.Duration) {
	for len(n.later) > 0 && n.later[0].at <= to {
		next := heap.Pop(&n.later).(scheduled)
		n.now = next.at
		next.do()
	}
	n.now = to
}
