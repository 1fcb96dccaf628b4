package upgrade

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/upgrade/launch"
)

const (
	// pollEvery is how soon a box sees a change of the order, and the conductor one of its wave.
	pollEvery = time.Second
	// While no wave can begin, the conductor asks every box after waitEvery, and waitEachEvery for each of them.
	waitEvery     = 2 * time.Second
	waitEachEvery = 8 * time.Millisecond
	// waveTime allows for the program to cross a metered uplink, and for its trial. It also bounds the wait for a wave to begin.
	waveTime = 30 * time.Minute
	// goneAfter is far longer than a restart.
	goneAfter = time.Minute
)

// A Ledger is what a Conductor needs of *ledger.Ledger.
type Ledger interface {
	Settings
	Roster() *roster.Roster
	Copysets() []object.Copyset
	Stewards() []roster.Box
}

// A Conductor moves the order on, while its box is the first steward.
type Conductor struct {
	Self   roster.Box
	Ledger Ledger
	Voters func() []roster.Box
	// Ask gives what some boxes say of themselves, in their order.
	Ask func(context.Context, []roster.Member) []diagnosis.Box
	Log *slog.Logger

	// These are of the order that has this ID. A successor counts the time anew.
	id          string
	waves       int
	movedAt     time.Time // when a wave last began or ended
	unwellSince map[roster.Box]time.Time
	// mayRunProgram is true of a box that last answered from the order's program, or has not answered a successor.
	mayRunProgram map[roster.Box]bool
}

// Run conducts until ctx ends.
func (c *Conductor) Run(ctx context.Context) error {
	for sleep.Tick(ctx, pollEvery) {
		o, was := read(c.Ledger)
		if o == nil || o.State != Running || slices.Index(c.Ledger.Stewards(), c.Self) != 0 {
			c.id = ""
			continue
		}
		next := c.step(ctx, *o)
		if ctx.Err() == nil && !reflect.DeepEqual(next, *o) && replace(ctx, c.Ledger, was, next) == nil { // or else it looks again
			c.Log.Info("the upgrade has moved on", "state", next.State, "wave", next.Wave, "upgraded", next.Upgraded, "note", next.Note)
		}
		if next.State == Running && len(next.Wave) == 0 {
			sleep.For(ctx, waitEvery+waitEachEvery*time.Duration(next.Boxes))
		}
	}
	return nil
}

func (c *Conductor) step(ctx context.Context, o Order) Order {
	if c.id != o.ID {
		c.unwellSince = map[roster.Box]time.Time{}
		c.mayRunProgram = map[roster.Box]bool{}
	}
	if c.id != o.ID || c.waves != o.Waves {
		c.id = o.ID
		c.waves = o.Waves
		c.movedAt = time.Now()
	}
	members := c.Ledger.Roster().Members()
	isOutside := func(m roster.Member) bool { return !slices.Contains(o.Wave, m.Box) }
	wave := c.Ask(ctx, slices.DeleteFunc(slices.Clone(members), isOutside))
	if seen := o.Seeing(wave); seen.State == Stopped {
		return seen
	}
	var changing []roster.Box
	for _, b := range wave {
		c.mayRunProgram[b.Name] = true
		if !o.isDoneAt(b) {
			changing = append(changing, b.Name)
		}
	}
	if len(changing) == 0 && len(o.Wave) > 0 {
		c.movedAt = time.Now()
	}
	if len(changing) == 0 {
		o = o.next(c.look(ctx, members, o))
	}
	switch {
	case time.Since(c.movedAt) <= waveTime:
	case len(changing) > 0:
		return o.stopped(fmt.Sprintf("these were not well on the new program within %v: %s", waveTime, diagnosis.List(changing, mostNamed)))
	case o.State == Running && len(o.Wave) == 0 && time.Since(c.movedAt) > restAfter(o)+waveTime:
		return o.stopped(fmt.Sprintf("no wave could begin within %v: %s", waveTime, o.Note))
	}
	return o
}

func (o Order) stopped(why string) Order {
	o.State = Stopped
	o.Note = why
	return o
}

// restAfter is how long after an order's last wave the next may begin.
func restAfter(o Order) time.Duration {
	if o.Waves != 1 {
		return 0
	}
	return time.Duration(o.SoakMs) * time.Millisecond
}

// look never counts a box as gone while it answers from the new program, which may be what makes it unwell.
// One that has fallen silent on that program may have hung, and is given the time to go back and say so.
func (c *Conductor) look(ctx context.Context, members []roster.Member, o Order) view {
	boxes := c.Ask(ctx, members)
	isLongGone := func(box roster.Box) bool {
		since, isUnwell := c.unwellSince[box]
		if c.mayRunProgram[box] {
			return isUnwell && time.Since(since) > launch.TakeBackTime
		}
		return isUnwell && time.Since(since) > goneAfter
	}
	var suspects []roster.Box
	for _, b := range boxes {
		_, isKnown := c.mayRunProgram[b.Name]
		if b.Health != nil {
			c.mayRunProgram[b.Name] = runs(b, o.Program)
		} else if !isKnown {
			c.mayRunProgram[b.Name] = o.Waves > 0
		}
		if isWell(b) || runs(b, o.Program) {
			delete(c.unwellSince, b.Name)
		} else if c.unwellSince[b.Name].IsZero() {
			c.unwellSince[b.Name] = time.Now()
		}
		if b.Health == nil && c.mayRunProgram[b.Name] && !isLongGone(b.Name) {
			suspects = append(suspects, b.Name)
		}
	}
	return view{boxes: boxes, voters: c.Voters(), copysets: c.Ledger.Copysets(), isLongGone: isLongGone, hold: c.hold(o, suspects)}
}

// hold says why no wave may begin yet, if none may. Suspects hold each wave for a bounded time, since a large network always has some.
func (c *Conductor) hold(o Order, suspects []roster.Box) string {
	overdue := time.Since(c.movedAt) - restAfter(o)
	switch {
	case overdue < 0:
		return fmt.Sprintf("the first wave runs it alone for %v", restAfter(o))
	case len(suspects) > 0 && overdue <= launch.TakeBackTime:
		return "it waits to see whether these have hung on the new program: " + diagnosis.List(suspects, mostNamed)
	}
	return ""
}
