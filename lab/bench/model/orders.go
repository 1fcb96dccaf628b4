package model

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/placement/orders"
	placement "harborline.example/tidewater/internal/placement/rules"
)

// Standing orders go by the real rules of credit and uptake. Their tree is simpler than the real one: each site
// takes a version from whichever site that has it would bring it soonest.

const (
	// seriesLife and recentFor are package orders' own.
	seriesLife = 40 * time.Second
	recentFor  = 30 * time.Second
)

type seriesID struct {
	path      string
	publisher *box
}

type series struct {
	versions                           int
	seen, gap                          time.Duration
	isRewrite, isPlaylist, hasPlaylist bool
	demands                            map[*box]*demand
}

// A demand is one box's for a series.
type demand struct {
	credit    placement.Credit
	uptake    placement.Uptake
	isOrdered bool
}

// expected is as package orders has it.
func (s *series) expected(b *box, size int64) (chance float64, _ *placement.Uptake) {
	switch {
	case s.hasPlaylist || s.isPlaylist:
		return 1, nil
	case !s.isRewrite && size > object.StartBytes:
		return 0, nil
	}
	return b.uptake.Chance(1), &b.uptake
}

func (s *series) isGoing(now time.Duration) bool {
	return s.versions >= 2 && now-s.seen < min(seriesLife, max(15*time.Second, 4*s.gap))
}

// An episode is one version of a series.
type episode struct {
	series *series
	at     time.Duration
	readBy map[*box]bool
	// countedBy has the boxes whose uptake counts it.
	countedBy map[*box]bool
}

func (n *network) seriesOf(id seriesID) *series {
	if n.series[id] == nil {
		n.series[id] = &series{demands: map[*box]*demand{}}
	}
	return n.series[id]
}

// dispatch sends a version to the sites that have ordered it, and returns those in which nothing need be guessed of it.
func (n *network) dispatch(rec object.Record, isRewrite bool, publisher *box) (covered map[*site]bool) {
	if n.NoOrders || rec.Size > orders.MaxBytes {
		return nil
	}
	id := seriesID{path: rec.Name.Folder(), publisher: publisher}
	if isRewrite {
		if rec.Name.IsPlaylist() {
			n.seriesOf(id).hasPlaylist = true
		}
		id.path = string(rec.Name)
	}
	s := n.seriesOf(id)
	s.isRewrite = isRewrite
	s.isPlaylist = isRewrite && rec.Name.IsPlaylist()
	covered = map[*site]bool{}
	countedBy := map[*box]bool{}
	relays := []*site{publisher.site}
	for _, b := range n.all {
		covered[b.site] = covered[b.site] || s.hasPlaylist
		d := s.demands[b]
		if d == nil {
			continue
		}
		stands, _ := d.credit.Stands(n.now)
		expected, all := s.expected(b, rec.Size)
		d.isOrdered = stands && s.isGoing(n.now) && placement.IsLikelyEnough(d.uptake.Chance(expected), d.isOrdered)
		if d.isOrdered && !slices.Contains(relays, b.site) {
			covered[b.site] = true
			n.deliver(rec, b.site, relays)
			relays = append(relays, b.site)
		}
		if stands && n.now-s.seen < seriesLife {
			d.uptake.Publish(all)
			countedBy[b] = true
		}
		d.credit.Charge(rec.Size)
	}
	if s.versions == 0 || n.now-s.seen >= seriesLife {
		s.versions = 0
		s.seen = n.now
	}
	s.versions++
	s.gap = max(n.now-s.seen, s.gap*7/8)
	s.seen = n.now
	n.episodes[rec.Version] = episode{series: s, at: n.now, readBy: map[*box]bool{}, countedBy: countedBy}
	return covered
}

func (n *network) deliver(rec object.Record, to *site, relays []*site) {
	soonest := func(from *site) time.Duration { return to.trip(from, rec.Size) + from.outbound.queue(rest, n.now) }
	from := slices.MinFunc(relays, func(a, b *site) int { return int(soonest(a) - soonest(b)) })
	for piece := range rec.Pieces() {
		lead := n.lead(to, rec, piece)
		if f := lead.facts(rec, piece); f.Lead {
			chunks := object.ChunksIn(int64(f.Bytes))
			worth, _ := lead.table.Ordered(f, chunks, n.now)
			lead.store(f, chunks, worth, n.carry(from, to, int64(f.Bytes), rest)-to.rtt[from.index]/2, true)
		}
	}
}

// buyCredit counts a client's read toward its box's order for the version's series.
func (b *box) buyCredit(rec object.Record) {
	e, ok := b.episodes[rec.Version]
	if !ok || e.readBy[b] || e.series.seen-e.at > recentFor {
		return
	}
	e.readBy[b] = true
	s := e.series
	if s.demands[b] == nil {
		s.demands[b] = &demand{}
	}
	d := s.demands[b]
	if e.countedBy[b] {
		_, all := s.expected(b, rec.Size)
		d.uptake.Read(all)
	}
	d.credit.Read(rec.Size, b.now)
}
