package box

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// drainPoll is how often a drain looks whether it has been called off, or its last upload has ended.
	drainPoll = 250 * time.Millisecond
	// A drain looks lackingLooks times, lackingPause apart, at the versions that its box lacks: time for a small repair.
	// Each look asks their other holders.
	lackingLooks = 6
	lackingPause = 2 * time.Second
)

// drain stops publishes from choosing the box, hands on its floor copies, and only then takes it off the roster.
// It returns nil only when the box can be switched off: it holds no floor copy, and has no vote.
func (b *box) drain(ctx context.Context) error {
	if err := b.ledger.CaughtUp(ctx); err != nil {
		return err
	}
	if b.ledger.HasLeft(b.self.Box) && b.floor.Count() == 0 {
		return nil
	}
	if b.ledger.IsNeededToVote(b.self.Box) {
		return object.Refuse(object.ConditionFailed, "without %s the network would not have three trusted boxes in two sites; first join another, with `tidewater invite --trusted`", b.self.Box)
	}
	if err := b.repairer.CheckDrain(); err != nil {
		return err
	}
	if err := b.ledger.SetDraining(ctx, b.self.Box, true); err != nil {
		return err
	}
	if err := b.emptyFloor(ctx); err != nil {
		return err
	}
	if err := b.awaitRepairOfLacking(ctx); err != nil {
		return err
	}
	if err := b.keeper.HandOn(ctx); err != nil {
		return err
	}
	return b.leave(ctx)
}

// awaitRepairOfLacking waits until the versions that the box should have had are whole without it. An empty floor doesn't
// show that they were handed on: its disk may have been wiped, or be unmounted with a last copy on it.
func (b *box) awaitRepairOfLacking(ctx context.Context) error {
	for look := 1; ; look++ {
		found, err := b.repairer.Check(ctx)
		if err != nil {
			return err
		}
		lacking := len(found.BelowFloor) + found.Lost
		if lacking == 0 {
			return nil
		}
		if look == lackingLooks || !sleep.For(ctx, lackingPause) {
			const advice = "see that its disk is mounted, wait for their repair or release those that `tidewater fsck` lists as lost, and drain it again"
			return object.Refuse(object.NotNow, "%s has not left, because it lacks %d versions that are below their floor; %s", b.self.Box, lacking, advice)
		}
	}
}

// leave takes an empty box off the roster. A voter may wait some seconds for that, and its floor must stay shut meanwhile.
func (b *box) leave(ctx context.Context) error {
	b.leaving.Lock()
	defer b.leaving.Unlock()
	if b.staying() {
		return object.Refuse(object.NotNow, "the drain of %s was called off", b.self.Box)
	}
	return b.ledger.Remove(ctx, b.self.Box)
}

// emptyFloor goes on until the floor is shut, since a publish that chose this box earlier may yet leave a copy here.
func (b *box) emptyFloor(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep.For(ctx, drainPoll) && !b.staying() {
		}
		cancel()
	}()
	for {
		err := b.repairer.Drain(ctx)
		shut := err == nil && b.shutFloor()
		switch {
		case b.staying():
			return object.Refuse(object.NotNow, "the drain of %s was called off", b.self.Box)
		case shut || err != nil:
			return err
		case !sleep.For(ctx, drainPoll):
			return object.Refuse(object.NotNow, "an upload is still arriving at %s", b.self.Box)
		}
	}
}

// shutFloor shuts the floor if it is empty, and the box is still to leave.
func (b *box) shutFloor() bool {
	b.leaving.Lock()
	defer b.leaving.Unlock()
	return !b.staying() && b.floor.Shut()
}

// reopenWhenStaying keeps the floor open whenever the roster has the box as staying, however that came about:
// a drain is also undone by a forced recovery, by an enrolment, or by an entry whose asker had given up.
func (b *box) reopenWhenStaying() func(context.Context) error {
	changed := b.rosterChanges()
	return func(ctx context.Context) error {
		for {
			select {
			case <-changed:
				b.reopenIfStaying()
			case <-ctx.Done():
				return nil
			}
		}
	}
}

func (b *box) reopenIfStaying() {
	b.leaving.Lock()
	defer b.leaving.Unlock()
	if b.staying() {
		b.floor.Reopen()
	}
}

func (b *box) staying() bool {
	self, enrolled := b.ledger.Roster().Lookup(b.self.Box)
	return enrolled && !self.Draining
}

// stay calls a drain off. The copies that have left don't come back.
func (b *box) stay(ctx context.Context) error {
	b.leaving.Lock()
	defer b.leaving.Unlock()
	if err := b.ledger.SetDraining(ctx, b.self.Box, false); err != nil {
		return err
	}
	b.floor.Reopen()
	return nil
}
