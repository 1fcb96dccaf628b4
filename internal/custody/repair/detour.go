package repair

import (
	"context"
	"time"
)

// A box that runs out of time for a copy goes on fetching it. Its link may be thin, or it may be lying, and then another box will be quick.
// But if the thin link is the source's, each box that is added slows all the others. So a holder goes round slow boxes with one
// version of each kind at a time, and the rest keep waiting meanwhile. If going round helps, their turns soon come. If not, little is wasted.

// detours has one place for each kind of version: a last copy or not, and its size. So none waits for a far longer or less needed one.
type detours [2][sizeClasses]chan struct{}

func newDetours() (d detours) {
	for i := range d {
		for class := range d[i] {
			d[i][class] = make(chan struct{}, 1)
		}
	}
	return d
}

func (d *detours) placeFor(v dueVersion) chan struct{} {
	return d[min(v.copies, 1)][sizeClass(v.h.size)]
}

// askUntilDetour waits for an answer until the limit, and then until the turn may go round. It keeps that place until it ends.
func (rp *Repairer) askUntilDetour(ctx context.Context, t *turn, limit time.Duration, ask func(context.Context) error) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	answer := make(chan error, 1)
	go func() { answer <- ask(ctx) }()
	select {
	case err := <-answer:
		return err
	case <-time.After(limit):
	}
	if !t.isDetour {
		select {
		case err := <-answer:
			return err
		case rp.detours.placeFor(t.dueVersion) <- struct{}{}:
			t.isDetour = true
		}
	}
	giveUp()
	return <-answer
}
