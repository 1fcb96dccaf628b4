// Package drain takes a box out of the network with no version going below its floor. The box that leaves does the work
// (drain.go), at its own operator's word or a trusted box's (orders.go).
package drain

import (
	"cmp"
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/repair"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// drainPoll is how often a drain looks whether it has been called off, or its last upload has ended.
	drainPoll = 250 * time.Millisecond
	// A drain looks lackingLooks times, lackingPause apart, at the versions that its box lacks: time for a small repair.
	// Each look asks their other holders.
	lackingLooks = 6
	lackingPause = 2 * time.Second
)

// Config is the box's parts that a drain goes through.
type Config struct {
	Net           peer.Network
	Ledger        *ledger.Ledger
	Floor         *store.Floor
	Repairer      *repair.Repairer
	TrustedHolder *keep.TrustedHolder
	Budget        *store.Budget
	// RosterChanged has a value whenever the roster has changed since it was last read.
	RosterChanged <-chan struct{}
}

// A Drainer drains its own box, and on a trusted box orders others' drains.
type Drainer struct {
	cfg  Config
	self roster.Member
	// leaving is held to shut or reopen the floor, and keeps a drain from being called off during its last step.
	leaving sync.Mutex
}

// New makes a Drainer, and registers its handler.
func New(cfg Config) *Drainer {
	d := &Drainer{cfg: cfg, self: cfg.Net.Self()}
	wire.Handle(cfg.Net, peer.KindDrain, d.answer)
	return d
}

// drain stops publishes from choosing the box, hands on its floor copies, and only then takes it off the roster.
func (d *Drainer) drain(ctx context.Context) error {
	if err := d.cfg.Ledger.CaughtUp(ctx); err != nil {
		return err
	}
	if d.cfg.Ledger.HasLeft(d.self.Box) && d.cfg.Floor.Count() == 0 {
		return d.checkNoOrphans()
	}
	if err := d.mayLeave(ctx); err != nil {
		return err
	}
	if err := d.cfg.Ledger.SetDraining(ctx, d.self.Box, true); err != nil {
		return err
	}
	return d.finish(ctx)
}

// mayLeave refuses a drain that the network can't afford.
func (d *Drainer) mayLeave(ctx context.Context) error {
	if err := d.cfg.Ledger.CaughtUp(ctx); err != nil {
		return err
	}
	if d.cfg.Ledger.IsNeededToVote(d.self.Box) {
		return object.Refuse(object.ConditionFailed, "without %s the network would not have three trusted boxes in two sites; first join another, with `tidewater invite --trusted`", d.self.Box)
	}
	return cmp.Or(d.cfg.Repairer.CheckDrain(), d.cfg.TrustedHolder.CheckNoStrays())
}

// finish carries on with a drain that the roster shows.
func (d *Drainer) finish(ctx context.Context) error {
	if err := d.emptyFloor(ctx); err != nil {
		return err
	}
	if err := d.awaitRepairOfLacking(ctx); err != nil {
		return err
	}
	if err := d.cfg.TrustedHolder.HandOn(ctx); err != nil {
		return err
	}
	if err := d.checkNoOrphans(); err != nil {
		return err
	}
	return d.leave(ctx)
}

// checkNoOrphans refuses unless the catalogue accounts for every file on the disk.
func (d *Drainer) checkNoOrphans() error {
	files, isKnown := d.cfg.Repairer.Orphans()
	if files > 0 || !isKnown {
		return object.Refuse(object.NotNow, "%s may still have files that the ledger has no record of (%d so far); drain it again, or see: tidewater status", d.self.Box, files)
	}
	return nil
}

// awaitRepairOfLacking waits until the versions that the box should have had are whole without it. An empty floor doesn't
// show that they were handed on: its disk may have been wiped, or be unmounted with a last copy on it.
func (d *Drainer) awaitRepairOfLacking(ctx context.Context) error {
	for look := 1; ; look++ {
		found, err := d.cfg.Repairer.Check(ctx)
		if err != nil {
			return err
		}
		lacking := len(found.BelowFloor) + found.Lost
		if lacking == 0 {
			return nil
		}
		if look == lackingLooks || !sleep.For(ctx, lackingPause) {
			const advice = "see that its disk is mounted, wait for their repair or erase those that `tidewater fsck` lists as lost, and drain it again"
			return object.Refuse(object.NotNow, "%s has not left, because it lacks %d versions that are below their floor; %s", d.self.Box, lacking, advice)
		}
	}
}

// leave takes an empty box off the roster. A voter may wait some seconds for that, and its floor must stay shut meanwhile.
func (d *Drainer) leave(ctx context.Context) error {
	d.leaving.Lock()
	defer d.leaving.Unlock()
	unlessCalledOff := caller.Assuming(caller.Itself(ctx), func() error {
		if d.staying() {
			return object.Refuse(object.NotNow, "the drain of %s was called off", d.self.Box)
		}
		return nil
	})
	return d.cfg.Ledger.Remove(unlessCalledOff, d.self.Box)
}

// emptyFloor goes on until the floor is shut, since a publish that chose this box earlier may yet leave a copy here.
// Kept copies that have no record leave by way of the floor, so it is open until they have come there.
func (d *Drainer) emptyFloor(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep.For(ctx, drainPoll) && !d.staying() {
		}
		cancel()
	}()
	d.reopenForOrphans()
	for {
		err := d.cfg.TrustedHolder.AwaitOrphansMoved(ctx)
		if err == nil {
			err = d.cfg.Repairer.Drain(ctx)
		}
		shut := err == nil && d.shutFloor()
		switch {
		case d.staying():
			return object.Refuse(object.NotNow, "the drain of %s was called off", d.self.Box)
		case shut || err != nil:
			return err
		case !sleep.For(ctx, drainPoll):
			return object.Refuse(object.NotNow, "an upload is still arriving at %s", d.self.Box)
		}
	}
}

// reopenForOrphans undoes an earlier try's shutFloor, if a recovery has given up some of the kept copies since.
func (d *Drainer) reopenForOrphans() {
	d.leaving.Lock()
	defer d.leaving.Unlock()
	if files, isKnown := d.cfg.TrustedHolder.Orphans(false); files > 0 || !isKnown {
		d.cfg.Floor.Reopen()
	}
}

// shutFloor shuts the floor if it is empty, and the box is still to leave.
func (d *Drainer) shutFloor() bool {
	d.leaving.Lock()
	defer d.leaving.Unlock()
	return !d.staying() && d.cfg.Floor.Shut()
}

// Run keeps the floor open whenever the roster has the box as staying, however that came about:
// a drain is also undone by a forced recovery, by an enrolment, or by an entry whose asker had given up.
func (d *Drainer) Run(ctx context.Context) error {
	for {
		select {
		case <-d.cfg.RosterChanged:
			d.reopenIfStaying()
		case <-ctx.Done():
			return nil
		}
	}
}

func (d *Drainer) reopenIfStaying() {
	d.leaving.Lock()
	defer d.leaving.Unlock()
	if d.staying() {
		d.cfg.Floor.Reopen()
	}
}

func (d *Drainer) staying() bool {
	self, enrolled := d.cfg.Ledger.Roster().Lookup(d.self.Box)
	return enrolled && !self.Draining
}

// stay calls a drain off. The copies that have left don't come back.
func (d *Drainer) stay(ctx context.Context) error {
	d.leaving.Lock()
	defer d.leaving.Unlock()
	if err := d.cfg.Ledger.SetDraining(ctx, d.self.Box, false); err != nil {
		return err
	}
	d.cfg.Floor.Reopen()
	return nil
}
