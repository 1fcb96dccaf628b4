package model

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/placement/orders"
	placement "harborline.example/tidewater/internal/placement/rules"
)

// Standing orders go by the real rule of credit. Their tree is simpler than the real one: each site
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
	versions               int
	seen, gap              time.Duration
	isRewrite, hasPlaylist bool
	credits                map[*box]*placement.Credit
}

func (s *series) isGoing(now time.Duration) bool {
	return s.versions >= 2 && now-s.seen < min(seriesLife, max(15*time.Second, 4*s.gap))
}

// An episode is one version of a series.
type episode struct {
	series *series
	at     time.Duration
	readBy map[*box]bool
}

func (n *network) seriesOf(id seriesID) *series {
	if n.series[id] == nil {
		n.series[id] = &series{credits: map[*box]*placement.Credit{}}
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
	covered = map[*site]bool{}
	relays := []*site{publisher.site}
	for _, b := range n.all {
		covered[b.site] = covered[b.site] || s.hasPlaylist
		credit := s.credits[b]
		if credit == nil {
			continue
		}
		if stands, _ := credit.Stands(n.now); stands && s.isGoing(n.now) && !slices.Contains(relays, b.site) {
			covered[b.site] = true
			n.deliver(rec, b.site, relays)
			relays = append(relays, b.site)
		}
		credit.Charge(rec.Size)
	}
	if s.versions == 0 || n.now-s.seen >= seriesLife {
		s.versions = 0
		s.seen = n.now
	}
	s.versions++
	s.gap = max(n.now-s.seen, s.gap*7/8)
	s.seen = n.now
	n.episodes[rec.Version] = episode{series: s, at: n.now, readBy: map[*box]bool{}}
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
	if !s.isRewrite && !s.hasPlaylist && rec.Size > object.StartBytes { // the real rule relents after three in a row
		return
	}
	if s.credits[b] == nil {
		s.credits[b] = &placement.Credit{}
	}
	s.credits[b].Read(rec.Size, b.now)
}
