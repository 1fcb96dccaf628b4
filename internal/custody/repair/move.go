package repair

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// leaveTries is how often a box that has handed a copy on tries to let its own go. If
	// it fails, the surplus is settled like any other, and the move may be undone.
	leaveTries  = 3
	leaveJitter = time.Second
	// migrationFillPercent keeps a popular box from being filled with floor copies by moves.
	migrationFillPercent = 90
	maxDraining          = 16
	drainPoll            = 5 * time.Second
)

// HandOn moves this box's floor copy to another box: that one makes a copy, and then this one
// steps back, counts and lets go. It refuses while the floor is short, or if the move would leave it so.
func (rp *Repairer) HandOn(ctx context.Context, rec object.Record, to roster.Box) error {
	recipient, enrolled := rp.cfg.Ledger.Roster().Lookup(to)
	if !enrolled || recipient.Draining {
		return object.Refuse(object.NotNow, "%s can't take floor copies", to)
	}
	return rp.handOn(ctx, rec, recipient, migrationFillPercent)
}

func (rp *Repairer) handOn(ctx context.Context, rec object.Record, recipient roster.Member, fillPercent int) error {
	return rp.leave(ctx, rec, fillPercent, func(_ custody.Situation, staying []roster.Member) []roster.Member {
		if len(staying) < custody.FloorBoxes-1 || !custody.Whole(append(slices.Clone(staying), recipient)) || recipient.Box == rp.self.Box {
			return nil
		}
		return []roster.Member{recipient}
	})
}

// leave has one of the recipients make a copy, unless the others are a floor already, and lets this box's copy go.
func (rp *Repairer) leave(ctx context.Context, rec object.Record, fillPercent int, recipients func(s custody.Situation, staying []roster.Member) []roster.Member) error {
	release, err := rp.claim(ctx, rec.Version)
	if err != nil {
		return err
	}
	defer release()
	if _, found, _ := rp.lookup(rec.Version); !found { // the caller's record may be old
		return object.Refuse(object.NotFound, "version %d was released", rec.Version)
	}
	rp.mu.Lock()
	h := rp.bindFromHintLocked(rec)
	rp.mu.Unlock()
	if h == nil {
		return object.Refuse(object.NotFound, "this box has no floor copy of version %d", rec.Version)
	}
	// Leaving tells the other holders, who will soon see four copies, which of them is the surplus.
	rp.setIntent(rec.Version, custody.Leaving)
	defer rp.reconsider(h) // if the copy is still here, the move may have left a surplus
	defer rp.setIntent(rec.Version, custody.Holds)

	s := rp.pollHolders(ctx, h)
	if plan := custody.Decide(s); plan.Action != custody.LetGo {
		staying := slices.DeleteFunc(slices.Clone(plan.Vouching), func(m roster.Member) bool { return m.Box == rp.self.Box })
		if err := rp.recruit(ctx, h, recipients(s, staying), plan.Vouching, fillPercent); err != nil {
			return err
		}
	}
	for try := 1; ; try++ {
		err = object.Refuse(object.NotNow, "the floor of version %d still needs this box's copy", rec.Version)
		if plan := custody.Decide(rp.pollHolders(ctx, h)); plan.Action == custody.LetGo {
			err = rp.letGo(ctx, rec, h, plan.Staying)
		}
		if err == nil || try == leaveTries || !sleep.For(ctx, rand.N(leaveJitter)) {
			return err
		}
	}
}

// Drain hands on every floor copy, and returns once none is left or ctx ends. Meanwhile the box adopts nothing.
// Mark the box as draining in the ledger too, or publishes will keep choosing it; that alone also starts a drain.
func (rp *Repairer) Drain(ctx context.Context) error {
	rp.draining.Add(1)
	defer rp.draining.Add(-1)
	for {
		var moves errgroup.Group
		moves.SetLimit(maxDraining)
		for _, h := range rp.holdings() {
			if rec, found, _ := rp.lookup(h.version); found && ctx.Err() == nil {
				moves.Go(func() error { return rp.leave(ctx, rec, 100, rp.recruits) })
			}
		}
		err := moves.Wait()
		left := rp.cfg.Floor.Count()
		if left == 0 {
			return nil
		}
		if !sleep.For(ctx, drainPoll) {
			return object.Refuse(object.NotNow, "%d floor copies are still here (%v)", left, cmp.Or(err, ctx.Err()))
		}
	}
}

// drainWhenTold drains for as long as the roster says to, so that a drain outlasts a restart and can be called off.
func (rp *Repairer) drainWhenTold(ctx context.Context) {
	told := func() bool {
		self, _ := rp.cfg.Ledger.Roster().Lookup(rp.self.Box)
		return self.Draining
	}
	for ok := true; ok; ok = sleep.OrWake(ctx, time.Hour, rp.drainWake) {
		if !told() {
			continue
		}
		drain, stop := context.WithCancel(ctx)
		var draining sync.WaitGroup
		draining.Go(func() {
			// Go on after the last copy, for a publish that chose this box just before it was marked.
			for rp.Drain(drain) == nil && sleep.For(drain, drainPoll) {
			}
		})
		for told() && sleep.OrWake(ctx, time.Hour, rp.drainWake) {
		}
		stop()
		draining.Wait()
	}
}
