// Package delivery assembles the parts that bring bytes to a reader: read, fetch, flow,
// scent, placer and cache. Its tests run them together, on many boxes at once.
package delivery

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/placement/engine"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/placement/scent"
	"harborline.example/tidewater/internal/read"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/cache"
	"harborline.example/tidewater/internal/read/fetch"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/pacing"
	"harborline.example/tidewater/internal/transport/peer"
)

// A Catalog is what delivery needs of the ledger.
type Catalog interface {
	read.Catalog
	Roster() *roster.Roster
}

// Config is what delivery stands on.
type Config struct {
	Net peer.Network
	// Liveness is the one that Net judges by, if it does. Run keeps its clock.
	Liveness  *liveness.Detector
	Catalog   Catalog
	Disk      store.Disk
	Budget    *store.Budget
	Floor     *store.Floor
	IdleAfter time.Duration
}

// Delivery is one box's read path.
type Delivery struct {
	Reader  *read.Reader
	Fetcher *fetch.Fetcher
	Locator *locate.Locator
	Placer  *engine.Placer

	catalog Catalog
	scent   *scent.Scent
	atlas   *engine.Atlas
	// Publishes have pacers of their own, so that what they learn, or get wrong, never slows a read.
	inbound  *pacing.Pacer
	outbound *pacing.Pacer
}

// Open assembles the parts. They need Attach before they run.
func Open(cfg Config) (*Delivery, error) {
	copies, err := cache.Open(cfg.Disk, cfg.Budget, cfg.Floor)
	if err != nil {
		return nil, err
	}
	if cfg.Liveness == nil {
		cfg.Liveness = new(liveness.Detector)
	}
	pacer, clock := pacing.NewInbound(cfg.Net), &cfg.Liveness.Clock
	gate := &admission.Gate{Clock: clock}
	d := &Delivery{
		catalog: cfg.Catalog, scent: scent.New(cfg.Net, cfg.Catalog, pacer),
		atlas: engine.NewAtlas(cfg.Net, cfg.Catalog.Roster), inbound: pacing.NewInbound(cfg.Net), outbound: pacing.NewOutbound(cfg.Net),
	}
	d.Placer = engine.New(engine.Config{
		Net: cfg.Net, Catalog: cfg.Catalog, Cache: copies, Budget: cfg.Budget, Scent: d.scent, Strain: clock, Pacer: pacer,
		Scales: placement.Scales{Idle: cfg.IdleAfter}, Seed: rand.Uint64(),
	})
	d.Locator = locate.New(locate.Config{
		Net: cfg.Net, Catalog: cfg.Catalog, Has: copies.Has, Nearby: d.scent.Holders, Liveness: cfg.Liveness,
		Leads: func(name object.Name, piece int) []roster.Member {
			return scent.Leads(cfg.Net, cfg.Catalog.Roster(), name.LeadKey(piece))
		},
	})
	d.Fetcher = fetch.New(fetch.Config{
		Net: cfg.Net, Pacer: pacer, Catalog: cfg.Catalog, Cache: copies, Scent: d.scent, Placement: d.Placer,
		Gate: gate, Clock: clock, Locator: d.Locator,
	})
	d.Reader = &read.Reader{Catalog: cfg.Catalog, Fetcher: d.Fetcher, Locator: d.Locator, Gate: gate, Clock: clock}
	d.Fetcher.Pacer.ShareUplink(cfg.Catalog.Roster)
	return d, nil
}

// Custody is what delivery needs of it.
type Custody interface {
	engine.Custody
	locate.Custody
}

// Attach supplies custody, which comes later because it repairs copies through Pull.
func (d *Delivery) Attach(custody Custody) {
	d.Fetcher.Custody, d.Locator.Custody = custody, custody
	d.Placer.Attach(d.Fetcher, custody)
}

// Run runs the parts until ctx ends.
func (d *Delivery) Run(ctx context.Context) error {
	var parts sync.WaitGroup
	parts.Go(func() { d.scent.Run(ctx) })
	parts.Go(func() { d.atlas.Run(ctx) })
	parts.Go(func() { d.Reader.Clock.Run(ctx, d.Reader.Gate.Adjust) })
	parts.Go(func() { d.Fetcher.Cache.Run(ctx) })
	d.Placer.Run(ctx)
	parts.Wait()
	return nil
}

// Pull writes all of a version to w, from the nearest copies, for custody.
func (d *Delivery) Pull(ctx context.Context, rec object.Record, from []roster.Box, class peer.Class, w io.Writer) error {
	return d.Fetcher.Copy(ctx, rec, object.Span{Length: rec.Size}, from, class, w)
}

// Begun lists the versions whose starts are in demand copies here. With Whole, it implements keeper.Spares.
func (d *Delivery) Begun() (versions []object.Version) {
	for _, piece := range d.Fetcher.Cache.Pieces(0) {
		if piece.Index == 0 {
			versions = append(versions, piece.Version)
		}
	}
	return versions
}

// Whole reports whether the box has all of a version, and no floor copy of it.
func (d *Delivery) Whole(rec object.Record) bool {
	return !d.Fetcher.Cache.OnFloor(rec) && d.Locator.OnBox(rec, object.Span{Length: rec.Size})
}

// Push sends a message of a publish, paced so that it doesn't queue in front of reads.
func (d *Delivery) Push(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	member, ok := d.catalog.Roster().Lookup(to)
	if !ok {
		return peer.Reply{}, peer.ErrUnreachable
	}
	return d.outbound.Push(ctx, member, m)
}

// Take asks another holder for bytes of a publish, in the same lanes as this box's reads.
func (d *Delivery) Take(ctx context.Context, from roster.Box, m peer.Message, bytes int) (peer.Reply, error) {
	member, ok := d.catalog.Roster().Lookup(from)
	if !ok {
		return peer.Reply{}, peer.ErrUnreachable
	}
	return d.inbound.Move(ctx, member, m, bytes)
}

// thinDiscount turns the time that a floor's thinnest uplink takes over it into distance. That uplink holds up the
// publish and the first readers, but at its full price it would outweigh the need to fill disks evenly.
const thinDiscount = 4

// Reach is how far, in milliseconds, readers would be from a floor of this many bytes on these boxes.
func (d *Delivery) Reach(floor []roster.Member, bytes int64) float64 {
	var slowest time.Duration
	for _, m := range floor {
		slowest = max(slowest, d.Fetcher.Pacer.ToldTime(m.Site, bytes))
	}
	return (d.atlas.Reach(floor) + slowest/thinDiscount).Seconds() * 1000
}
