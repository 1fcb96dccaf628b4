// Package delivery assembles the parts that bring bytes to a reader: read, locate, fetch, cache, and
// placement's engine and gossip. Its tests run them together, on many boxes at once.
package delivery

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/placement/engine"
	"harborline.example/tidewater/internal/placement/orders"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/placement/scent"
	"harborline.example/tidewater/internal/read"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/cache"
	"harborline.example/tidewater/internal/read/fetch"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// A box whose work waits longLag for the CPU puts off whatever it can.
const longLag = 100 * time.Millisecond

// A Catalog is what delivery needs of the ledger.
type Catalog interface {
	read.Catalog
	engine.Catalog
	locate.Catalog
}

// Config is what delivery stands on.
type Config struct {
	Net peer.Network
	// Liveness is the one that Net judges by, if it does. Run keeps its clock.
	Liveness *liveness.Detector
	Catalog  Catalog
	Copysets locate.Copysets
	Disk     store.Disk
	// Notes, if set, is where placement saves what it has learned. That is no part of the budget.
	Notes  store.Disk
	Budget *store.Budget
	Floor  *store.Floor
	// Kept is nil on an ordinary box.
	Kept      *keep.Shelf
	IdleAfter time.Duration
	// Orders, if set, are attached and run with the rest.
	Orders *orders.StandingOrders
}

// Delivery is one box's read path.
type Delivery struct {
	floor *store.Floor

	Reader  *read.Reader
	Fetcher *fetch.Fetcher
	Locator *locate.Locator
	Engine  *engine.Engine
	// KeptRemoteBytes have been fetched from other sites to make kept copies.
	KeptRemoteBytes atomic.Uint64

	scent *scent.Scent
}

// Open assembles the parts. They need Attach before they run.
func Open(cfg Config) *Delivery {
	copies := cache.Open(cfg.Disk, cfg.Budget, cfg.Floor)
	if cfg.Liveness == nil {
		cfg.Liveness = new(liveness.Detector)
	}
	clock := &cfg.Liveness.Clock
	gate := &admission.Gate{Clock: clock}
	isOverloaded := func() bool { return clock.Lag() > longLag || gate.IsShortOfCPU() }
	d := &Delivery{floor: cfg.Floor, scent: scent.New(cfg.Net, cfg.Catalog.Roster)}
	d.Locator = locate.New(locate.Config{
		Net: cfg.Net, Catalog: cfg.Catalog, Has: copies.Has, Kept: cfg.Kept.Seek, Nearby: d.scent.Nearby, Leads: d.scent.Leads, Liveness: cfg.Liveness,
		Copysets: cfg.Copysets,
		OnFloor:  copies.OnFloor,
		Queued:   func(box roster.Box, asked time.Time) bool { return d.Fetcher.Queued(box, asked) },
		Backlog:  func(asked time.Time) time.Duration { return d.Fetcher.Backlog(asked) },
	})
	d.Engine = engine.New(engine.Config{
		Orders: cfg.Orders,
		Net:    cfg.Net, Catalog: cfg.Catalog, Disk: cfg.Notes, Cache: copies, Budget: cfg.Budget, Scent: d.scent, Locator: d.Locator,
		Overloaded: isOverloaded, Scales: placement.Scales{Idle: cfg.IdleAfter}, Seed: rand.Uint64(),
	})
	d.Fetcher = fetch.New(fetch.Config{
		Orders: cfg.Orders,
		Clock:  clock,
		Kept:   cfg.Kept,
		Net:    cfg.Net, Catalog: cfg.Catalog, Cache: copies, Scent: d.scent, Placement: d.Engine, Overloaded: isOverloaded, Locator: d.Locator,
	})
	d.Reader = read.New(read.Config{Catalog: cfg.Catalog, Fetcher: d.Fetcher, Locator: d.Locator, Gate: gate, Clock: clock})
	if cfg.Orders != nil {
		cfg.Orders.Attach(ordersHost{d})
	}
	return d
}

// Attach supplies custody, which comes later because it repairs copies through Pull.
func (d *Delivery) Attach(custody engine.Custody) { d.Engine.Attach(d.Fetcher, custody) }

// Run runs the parts until ctx ends.
func (d *Delivery) Run(ctx context.Context) error {
	var parts sync.WaitGroup
	parts.Go(func() { d.scent.Run(ctx) })
	parts.Go(func() { d.Reader.Clock.Run(ctx, func(time.Duration) bool { return d.Reader.Gate.Shedding() }) })
	parts.Go(func() { d.Fetcher.Cache.Run(ctx) })
	parts.Go(func() { d.Fetcher.Run(ctx) })
	if d.Engine.Orders != nil {
		parts.Go(func() { d.Engine.Orders.Run(ctx) })
	}
	d.Engine.Run(ctx)
	parts.Wait()
	return nil
}

// Pull writes all of a version to w, from the nearest copies, for custody. It gives way to reads.
func (d *Delivery) Pull(ctx context.Context, rec object.Record, from []roster.Box, hasDeadline bool, w io.Writer) error {
	paid := paidWriter{Writer: w, ctx: ctx, budget: d.Fetcher.Net.Budget()}
	_, err := d.Fetcher.Copy(ctx, rec, from, d.priorityOf(rec, hasDeadline), paid)
	return err
}

// A paidWriter has repair's share of the budget pay for each chunk that is written.
type paidWriter struct {
	io.Writer
	ctx    context.Context
	budget *budget.Budget
}

func (w paidWriter) Write(chunk []byte) (int, error) {
	err := w.budget.Wait(w.ctx, budget.Repair, budget.Cost{Messages: 1, Bytes: float64(len(chunk))})
	if err != nil {
		return 0, err
	}
	return w.Writer.Write(chunk)
}

// priorityOf ranks a copy that has a deadline with the far end of a long read: it gives way to short reads, and prefetching gives way to it.
// One that replaces a corrupt floor copy goes before those, or it would share a thin link with all of a refill's.
func (d *Delivery) priorityOf(rec object.Record, hasDeadline bool) machine.Priority {
	_, isMending := d.floor.Label(rec.Upload)
	switch {
	case !hasDeadline:
		return machine.Background
	case isMending:
		return machine.Rest
	}
	return machine.Deep
}

// PullToKeep is Pull for a trusted holder, and adds to KeptRemoteBytes.
func (d *Delivery) PullToKeep(ctx context.Context, rec object.Record, from []roster.Box, hasDeadline bool, w io.Writer) error {
	remoteBytes, err := d.Fetcher.Copy(ctx, rec, from, d.priorityOf(rec, hasDeadline), w)
	d.KeptRemoteBytes.Add(uint64(remoteBytes))
	return err
}

// Begun lists the versions whose starts are in demand copies here. With Whole, it implements repair.DemandCopies.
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
