// Package engine carries out package placement's rules on one box. It counts the demand that
// the box sees, keeps and drops demand copies, pulls copies ahead, and moves floor copies.
//
// It may be wrong, slow or stopped without harming a promise: it only ever deletes demand
// copies, and a floor copy moves only by custody's hand.
package engine

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/placement/scent"
	"harborline.example/tidewater/internal/read/cache"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/pacing"
	"harborline.example/tidewater/internal/transport/peer"
)

// A Fetcher is what placement needs of package fetch.
type Fetcher interface {
	Leads(name object.Name, piece int) bool
	Nearest(rec object.Record, chunk int) placement.Trip
	Copy(ctx context.Context, rec object.Record, span object.Span, from []roster.Box, class peer.Class, w io.Writer) error
}

// Custody is what placement may ask about floor copies, and of them.
type Custody interface {
	Holders(object.Version) []roster.Box
	Locate(context.Context, object.Record) []roster.Box
	HandOn(ctx context.Context, rec object.Record, to roster.Box) error
}

// Config is a Placer's parts.
type Config struct {
	Net     peer.Network
	Catalog scent.Catalog
	Cache   *cache.Cache
	Budget  *store.Budget
	Scent   *scent.Scent
	Strain  *liveness.Clock
	Pacer   *pacing.Pacer
	Scales  placement.Scales
	Seed    uint64
}

// A Placer is one box's placement.
type Placer struct {
	Config
	fetcher Fetcher
	custody Custody
	born    time.Time
	tidings chan tiding
	writes  chan struct{} // a token for each chunk that waits for the disk
	log     decisionLog

	// mu is taken by every read, so it is never held across the disk, the network or a long loop.
	mu        sync.Mutex
	random    *rand.Rand
	entries   map[object.Piece]*entry
	held      []*entry // those that have bytes, for drawing at random
	rent      placement.Worth
	allowance placement.Allowance
	lastUse   time.Duration
	contests  map[object.Version]*placement.Contest

	count struct {
		clones, pulls, pulledBytes, vindicatedBytes, dissolves, migrations atomic.Int64
	}
}

// An entry is a piece that this box holds, or has lately been asked for.
type entry struct {
	piece object.Piece
	lead  object.LeadKey
	// told is whether other sites have been told of this copy, and dropped whether one has dissolved before.
	told, dropped bool
	// read is the chunks that this site has asked for.
	read   object.ChunkSet
	demand placement.Demand
	trip   placement.Trip
	bytes  int64 // held
	slot   int   // in Placer.held, if bytes isn't zero
	// pull is set from when the piece is fetched ahead until it is first read.
	pull *placement.Pull
	// When the site last said that it wants the piece, and when this box last claimed a floor copy. Zero is never.
	announced, claimed time.Duration
}

const (
	// maxEntries bounds the pieces that are remembered without being held, at about 10 MB.
	maxEntries = 50_000
	// maxWaitingWrites is 16 MiB of chunks. If the disk is further behind than that, they aren't kept.
	maxWaitingWrites = 256
	// reannounce is how long until a site's lasting demand is news again.
	reannounce = 2 * time.Minute
)

// New makes a Placer. It needs Attach before it runs.
func New(cfg Config) *Placer {
	p := &Placer{
		Config: cfg, born: time.Now().Add(-time.Nanosecond),
		tidings: make(chan tiding, maxTidings), writes: make(chan struct{}, maxWaitingWrites),
		random:  rand.New(rand.NewPCG(cfg.Seed, 1)),
		entries: map[object.Piece]*entry{}, contests: map[object.Version]*placement.Contest{},
	}
	// What an earlier run left is taken to have been read once, from a neighbour.
	for _, piece := range cfg.Cache.Pieces(0) {
		e := p.enterLocked(piece)
		p.syncLocked(e)
		e.trip = placement.Trip{Uplink: true}
		e.demand.Add(placement.Use{Side: placement.FromMate}, e.bytes, p.now(), p.Scales)
	}
	cfg.Budget.OnPressure(p.makeWay)
	cfg.Scent.OnWant(func(w scent.Want) {
		p.tell(tiding{news: placement.News{Hint: placement.Wanted, Record: w.Record, Piece: w.Piece, Site: w.Site}})
	})
	cfg.Net.Handle(peer.KindClaim, p.serveClaim)
	return p
}

// Attach supplies the parts that themselves need the Placer.
func (p *Placer) Attach(fetcher Fetcher, custody Custody) { p.fetcher, p.custody = fetcher, custody }

// Run applies the rules that go by the clock, until ctx ends.
func (p *Placer) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { p.foresee(ctx) })
	moves := newMover(p)
	defer moves.work.Wait()
	reviews := time.NewTicker(p.Scales.Review())
	defer reviews.Stop()
	for {
		select {
		case <-reviews.C:
			moves.claim(ctx, p.review())
			moves.judge(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (p *Placer) now() time.Duration { return time.Since(p.born) }

// Used counts one request for a chunk. It implements fetch.Placement.
func (p *Placer) Used(rec object.Record, chunk int, use placement.Use) {
	piece, bytes, now := rec.PieceOf(chunk), rec.ChunkSpan(chunk).Length, p.now()
	p.mu.Lock()
	e := p.enterLocked(piece)
	e.demand.Add(use, bytes, now, p.Scales)
	if use.Side == placement.FromSite {
		p.mu.Unlock()
		return
	}
	p.lastUse = now
	if use.Side == placement.FromClient {
		p.allowance.Served(bytes)
	}
	if e.pull != nil {
		p.allowance.Vindicated(e.pull.Bytes)
		p.count.vindicatedBytes.Add(e.pull.Bytes)
		e.pull = nil
	}
	news := use.Starts > 0 && (e.announced == 0 || now-e.announced > reannounce)
	if news {
		e.announced = now
	}
	first := !e.read.Has(chunk)
	e.read |= object.Only(chunk)
	p.mu.Unlock()

	if first && p.Cache.OnFloor(rec) {
		p.mu.Lock()
		p.allowance.Spared(bytes)
		p.mu.Unlock()
	}

	// A site speaks once, through the box that its misses for this piece go to.
	if news && (p.Cache.OnFloor(rec) || p.fetcher.Leads(rec.Name, piece.Index)) {
		p.Scent.Announce(piece, rec.Name.LeadKey(piece.Index), p.Cache.Held(piece), true)
		p.tell(tiding{came: true, news: placement.News{Record: rec, Piece: piece.Index}})
	}
}

// enterLocked finds a piece's entry, or makes one.
func (p *Placer) enterLocked(piece object.Piece) *entry {
	e := p.entries[piece]
	if e == nil {
		e = &entry{piece: piece}
		if len(p.entries)-len(p.held) >= maxEntries {
			p.forgetOneLocked()
		}
		p.entries[piece] = e
	}
	return e
}

// forgetOneLocked forgets the stalest of a few entries that have no bytes.
func (p *Placer) forgetOneLocked() {
	var stalest *entry
	seen := 0
	for _, e := range p.entries {
		if e.bytes == 0 {
			if stalest == nil || e.demand.LastRead < stalest.demand.LastRead {
				stalest = e
			}
			if seen++; seen == 4 {
				break
			}
		}
	}
	delete(p.entries, stalest.piece)
}

// syncLocked brings an entry up to date with the cache, which alone knows what is held.
func (p *Placer) syncLocked(e *entry) object.ChunkSet {
	set, bytes := p.Cache.Holding(e.piece)
	switch {
	case e.bytes == 0 && bytes > 0:
		e.slot, p.held = len(p.held), append(p.held, e)
	case e.bytes > 0 && bytes == 0:
		last := p.held[len(p.held)-1]
		last.slot, p.held[e.slot] = e.slot, last
		p.held = p.held[:len(p.held)-1]
	}
	e.bytes = bytes
	return set
}

// Stats counts what a Placer has done since it started.
type Stats struct {
	Clones, Pulls, Dissolves, Migrations int64
	// PulledBytes moved without a read to ride on. VindicatedBytes are those of them that were read afterwards.
	PulledBytes, VindicatedBytes int64
}

// Stats reports the counts.
func (p *Placer) Stats() Stats {
	c := &p.count
	return Stats{c.clones.Load(), c.pulls.Load(), c.dissolves.Load(), c.migrations.Load(), c.pulledBytes.Load(), c.vindicatedBytes.Load()}
}
