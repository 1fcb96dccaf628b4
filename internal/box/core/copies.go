// Package core wires the parts of a box that need no more of a machine than a network and a disk. Package box adds ports,
// credentials and frontends. The simulators call it too, so they run the box that is shipped.
package core

import (
	"context"
	"io"
	"log/slog"
	"time"

	"harborline.example/tidewater/internal/custody/census"
	"harborline.example/tidewater/internal/custody/drain"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/large"
	"harborline.example/tidewater/internal/custody/publish"
	"harborline.example/tidewater/internal/custody/repair"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/placement/expect"
	"harborline.example/tidewater/internal/placement/orders"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// AddPart is given each part that must run with the box, after those that it depends on.
type AddPart func(name string, run func(context.Context) error)

// Config is what a box's copies stand on.
type Config struct {
	Net    peer.Network
	Ledger *ledger.Ledger
	// Liveness is the one that Net judges by, if it does.
	Liveness *liveness.Detector
	// Notes, if set, is where placement saves what it has learned.
	Disk, Notes store.Disk
	Budget      *store.Budget
	IdleAfter   time.Duration
	Log         *slog.Logger
	// Counted, if set, is called when three others have vouched for a floor copy that is about to go.
	Counted func()
}

// Copies are the parts that read, place and keep objects' bytes.
type Copies struct {
	Floor         *store.Floor
	Delivery      *delivery.Delivery
	TrustedHolder *keep.TrustedHolder
	Publisher     *large.Publisher
	Census        *census.Census
	Repairer      *repair.Repairer
	Drainer       *drain.Drainer
	Expected      *expect.Holder
}

// Assemble opens the disk, and wires the read path and custody to it.
func Assemble(cfg Config, add AddPart) (*Copies, error) {
	floor, err := store.OpenFloor(cfg.Disk, cfg.Budget)
	if err != nil {
		return nil, err
	}
	floor.LogOnlyIf(cfg.Ledger.HasShutOutOlderBuilds)
	var shelf *keep.Shelf
	if cfg.Net.Self().Trusted {
		shelf = keep.OpenShelf(cfg.Disk, cfg.Budget)
	}
	c := &Copies{Floor: floor}
	c.wireDelivery(cfg, shelf)
	c.wireCustody(cfg, shelf)
	add("delivery", c.Delivery.Run)
	add("expected content", c.Expected.Run)
	add("keeper", c.TrustedHolder.Run)
	add("repair", c.Repairer.Run)
	add("drain", c.Drainer.Run)
	return c, nil
}

func (c *Copies) wireDelivery(cfg Config, shelf *keep.Shelf) {
	c.Delivery = delivery.Open(delivery.Config{
		Net:       cfg.Net,
		Liveness:  cfg.Liveness,
		Catalog:   cfg.Ledger,
		Copysets:  cfg.Ledger,
		Disk:      cfg.Disk,
		Notes:     cfg.Notes,
		Budget:    cfg.Budget,
		Floor:     c.Floor,
		Kept:      shelf,
		IdleAfter: cfg.IdleAfter,
		Orders:    orders.New(cfg.Net, cfg.Ledger),
	})
	engine := c.Delivery.Engine
	// A name's lead fetches its new version for the site, before the readers come.
	cfg.Ledger.DeferUnless(func(name object.Name) bool { return engine.Scent.IsLead(name, 0) })
	c.Expected = expect.NewHolder(expect.Config{
		Net:         cfg.Net,
		Ledger:      cfg.Ledger,
		Budget:      cfg.Budget,
		Cache:       c.Delivery.Fetcher.Cache,
		Placement:   engine,
		Fill:        c.Delivery.Fetcher.Fill,
		CannotWrite: func() bool { return cfg.Ledger.Unfit() != nil || c.Floor.Stalled() },
	})
	published := func(rec, previous object.Record) {
		engine.Published(firstFile(cfg.Ledger, rec), firstFile(cfg.Ledger, previous))
	}
	cfg.Ledger.WatchApart(func(change ledger.Change) {
		switch {
		case change.Reset:
			engine.MayHaveMissedErasures()
		case change.Successor.Version != 0:
			published(change.Successor, change.Previous)
		case change.Record.Version == 0: // the change is to no object
		case change.Erased && change.Record.IsLarge(): // each of its parts is told of
		case change.Erased:
			engine.Erased(change.Record)
		case !change.Record.Staged:
			published(change.Record, change.Previous)
		}
	})
}

// firstFile is a large version's first part, which is where its readers begin, or else the record itself.
func firstFile(l *ledger.Ledger, rec object.Record) object.Record {
	for _, part := range rec.Manifest.Parts() {
		first, _ := l.Lookup(part.Version)
		return first
	}
	return rec
}

func (c *Copies) wireCustody(cfg Config, shelf *keep.Shelf) {
	engine := c.Delivery.Engine
	publish.Receive(cfg.Net, c.Floor, cfg.Ledger).PassOnTo(engine.Orders)
	c.Census = census.New(census.Config{Net: cfg.Net, Ledger: cfg.Ledger, Floor: c.Floor})
	c.TrustedHolder = keep.New(keep.Config{
		Net:         cfg.Net,
		Ledger:      cfg.Ledger,
		Floor:       c.Floor,
		Disk:        cfg.Disk,
		Shelf:       shelf,
		Census:      c.Census,
		Pull:        c.Delivery.PullToKeep,
		Rebuild:     func(ctx context.Context, rec object.Record) error { return c.Repairer.Rebuild(ctx, rec) },
		IsLettingGo: func(v object.Version) bool { return c.Repairer.IsLettingGo(v) },
		Log:         cfg.Log,
	})
	publisher := publish.New(publish.Config{Net: cfg.Net, Ledger: cfg.Ledger, Orders: engine.Orders, Distrusts: c.TrustedHolder.Distrusts})
	c.Publisher = large.New(large.Config{
		Files:  c.TrustedHolder.Publisher(publisher),
		Ledger: cfg.Ledger,
		Check:  publisher.Check,
		Pull: func(ctx context.Context, rec object.Record, to io.Writer) error {
			return c.Delivery.Pull(ctx, rec, cfg.Ledger.FloorHolders(rec), true, to)
		},
		BelowFloor: c.Census.BelowFloorOfMany,
	})
	c.Repairer = repair.New(repair.Config{
		Census: c.Census,
		Net:    cfg.Net,
		Ledger: cfg.Ledger,
		Floor:  c.Floor,
		Pull:   c.Delivery.Pull,
		Demote: func(rec object.Record, chunk func(index int) ([]byte, error)) {
			if cfg.Counted != nil {
				cfg.Counted()
			}
			engine.Demote(rec, chunk)
		},
		TrustedHolders: c.TrustedHolder,
		DemandCopies:   c.Delivery,
		Log:            cfg.Log,
	})
	c.Delivery.Attach(c.Repairer)
	c.Drainer = drain.New(drain.Config{
		Net:           cfg.Net,
		Ledger:        cfg.Ledger,
		Floor:         c.Floor,
		Repairer:      c.Repairer,
		TrustedHolder: c.TrustedHolder,
		Budget:        cfg.Budget,
		RosterChanged: RosterChanges(cfg.Ledger),
	})
}

// RosterChanges returns a channel that has a value whenever the roster has changed since it was last read.
func RosterChanges(l *ledger.Ledger) <-chan struct{} {
	changed := make(chan struct{}, 1)
	l.Watch(func(c ledger.Change) {
		if c.Roster || c.Reset {
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	})
	return changed
}
