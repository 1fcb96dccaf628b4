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
func (k *Repairer) HandOn(ctx context.Context, rec object.Record, to roster.Box) error {
	recipient, enrolled := k.cfg.Ledger.Roster().Lookup(to)
	if !enrolled || recipient.Draining {
		return object.Refuse(object.NotNow, "%s can't take floor copies", to)
	}
	return k.handOn(ctx, rec, recipient, migrationFillPercent)
}

func (k *Repairer) handOn(ctx context.Context, rec object.Record, recipient roster.Member, fillPercent int) error {
	return k.leave(ctx, rec, fillPercent, func(_ custody.Situation, staying []roster.Member) []roster.Member {
		if len(staying) < custody.FloorBoxes-1 || !custody.Whole(append(slices.Clone(staying), recipient)) || recipient.Box == k.self.Box {
			return nil
		}
		return []roster.Member{recipient}
	})
}

// leave has one of the recipients make a copy, unless the others are a floor already, and lets this box's copy go.
func (k *Repairer) leave(ctx context.Context, rec object.Record, fillPercent int, recipients func(s custody.Situation, staying []roster.Member) []roster.Member) error {
	release, err := k.claim(ctx, rec.Version)
	if err != nil {
		return err
	}
	defer release()
	if _, found, _ := k.lookup(rec.Version); !found { // the caller's record may be old
		return object.Refuse(object.NotFound, "version %d was released", rec.Version)
	}
	k.mu.Lock()
	h := k.bindFromHintLocked(rec)
	k.mu.Unlock()
	if h == nil {
		return object.Refuse(object.NotFound, "this box has no floor copy of version %d", rec.Version)
	}
	// Leaving tells the other holders, who will soon see four copies, which of them is the surplus.
	k.setIntent(rec.Version, custody.Leaving)
	defer k.reconsider(h) // if the copy is still here, the move may have left a surplus
	defer k.setIntent(rec.Version, custody.Holds)

	s := k.pollHolders(ctx, h)
	if plan := custody.Decide(s); plan.Action != custody.LetGo {
		staying := slices.DeleteFunc(slices.Clone(plan.Vouching), func(m roster.Member) bool { return m.Box == k.self.Box })
		if err := k.recruit(ctx, h, recipients(s, staying), plan.Vouching, fillPercent); err != nil {
			return err
		}
	}
	for try := 1; ; try++ {
		err = object.Refuse(object.NotNow, "the floor of version %d still needs this box's copy", rec.Version)
		if plan := custody.Decide(k.pollHolders(ctx, h)); plan.Action == custody.LetGo {
			err = k.letGo(ctx, rec, h, plan.Staying)
		}
		if err == nil || try == leaveTries || !sleep.For(ctx, rand.N(leaveJitter)) {
			return err
		}
	}
}

// Drain hands on every floor copy, and returns once none is left or ctx ends. Meanwhile the box adopts nothing.
// Mark the box as draining in the ledger too, or publishes will keep choosing it; that alone also starts a drain.
func (k *Repairer) Drain(ctx context.Context) error {
	k.draining.Add(1)
	defer k.draining.Add(-1)
	for {
		var moves errgroup.Group
		moves.SetLimit(maxDraining)
		for _, h := range k.holdings() {
			if rec, found, _ := k.lookup(h.version); found && ctx.Err() == nil {
				moves.Go(func() error { return k.leave(ctx, rec, 100, k.recruits) })
			}
		}
		err := moves.Wait()
		left := k.cfg.Floor.Count()
		if left == 0 {
			return nil
		}
		if !sleep.For(ctx, drainPoll) {
			return object.Refuse(object.NotNow, "%d floor copies are still here (%v)", left, cmp.Or(err, ctx.Err()))
		}
	}
}

// drainWhenTold drains for as long as the roster says to, so that a drain outlasts a restart and can be called off.
func (k *Repairer) drainWhenTold(ctx context.Context) {
	told := func() bool {
		self, _ := k.cfg.Ledger.Roster().Lookup(k.self.Box)
		return self.Draining
	}
	for ok := true; ok; ok = sleep.OrWake(ctx, time.Hour, k.drainWake) {
		if !told() {
			continue
		}
		drain, stop := context.WithCancel(ctx)
		var draining sync.WaitGroup
		draining.Go(func() {
			// Go on after the last copy, for a publish that chose this box just before it was marked.
			for k.Drain(drain) == nil && sleep.For(drain, drainPoll) {
			}
		})
		for told() && sleep.OrWake(ctx, time.Hour, k.drainWake) {
		}
		stop()
		draining.Wait()
	}
}
