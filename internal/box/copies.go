package box

import (
	"harborline.example/tidewater/internal/custody/census"
	"harborline.example/tidewater/internal/custody/drain"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/publish"
	"harborline.example/tidewater/internal/custody/repair"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/placement/orders"
	"harborline.example/tidewater/internal/read/delivery"
)

// wireDelivery opens the disk, and the read path that stands on it.
func (b *box) wireDelivery() (err error) {
	b.volume, err = store.OpenDir(b.cfg.DataDir)
	if err != nil {
		return err
	}
	b.closers = append(b.closers, b.volume)
	b.liveness.Disk.Test = b.diskDelay
	disk := store.Watch(b.volume)
	b.budget = store.NewBlockBudget(b.cfg.DiskBytes, store.BlockBytes)
	b.floor, err = store.OpenFloor(disk, b.budget)
	if err != nil {
		return err
	}
	if b.self.Trusted {
		b.shelf = keep.OpenShelf(disk, b.budget)
	}
	b.delivery = delivery.Open(delivery.Config{
		Net:       b.mesh,
		Liveness:  &b.liveness,
		Catalog:   b.ledger,
		Disk:      disk,
		Notes:     disk,
		Budget:    b.budget,
		Floor:     b.floor,
		Kept:      b.shelf,
		IdleAfter: b.cfg.IdleAfter,
		Orders:    orders.New(b.mesh, b.ledger),
	})
	b.ledger.Watch(func(c ledger.Change) {
		switch {
		case c.Successor.Version != 0:
			b.delivery.Engine.Published(c.Successor, c.Previous)
		case c.Record.Version == 0: // the change is to no object
		case c.Released:
			b.delivery.Engine.Released(c.Record)
		case !c.Record.Staged:
			b.delivery.Engine.Published(c.Record, c.Previous)
		}
	})
	b.fitBudget()
	b.add("disk", b.watchDisk)
	b.add("delivery", b.delivery.Run)
	return nil
}

// wireCustody has the box take publishes, and keep its share of the floor.
func (b *box) wireCustody() error {
	publish.Receive(b.mesh, b.floor, b.ledger).PassOnTo(b.delivery.Engine.Orders)
	b.wireKeeper()
	b.publisher = b.keeper.Publisher(publish.New(publish.Config{Net: b.mesh, Ledger: b.ledger, Orders: b.delivery.Engine.Orders}))
	b.census = census.New(census.Config{Net: b.mesh, Ledger: b.ledger, Floor: b.floor})
	b.repairer = repair.New(repair.Config{
		Census:       b.census,
		Net:          b.mesh,
		Ledger:       b.ledger,
		Floor:        b.floor,
		Pull:         b.keeper.Pull,
		Demote:       b.demote,
		Keepers:      b.keeper,
		DemandCopies: b.delivery,
		Log:          b.log,
	})
	b.delivery.Attach(b.repairer)
	b.add("repair", b.repairer.Run)
	b.drainer = drain.New(drain.Config{
		Net:           b.mesh,
		Ledger:        b.ledger,
		Floor:         b.floor,
		Repairer:      b.repairer,
		Keeper:        b.keeper,
		Budget:        b.budget,
		RosterChanged: b.rosterChanges(),
	})
	b.add("drain", b.drainer.Run)
	return nil
}
