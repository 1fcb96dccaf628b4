package box

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// stopTimeout is how long one part may take to stop. A box is safe to kill at any moment, so it need not wait long.
	stopTimeout = 3 * time.Second
	// doorStopTimeout outlasts the time that a port gives to the answers that are under way.
	doorStopTimeout = 28 * time.Second
)

// A part runs until its context ends. If it returns an error before then, the box stops.
type part struct {
	name string
	run  func(context.Context) error
	// isDoor marks the parts by which work comes in. They stop first and together, while all that their work needs still runs.
	isDoor bool
}

// add has a part run with the box.
func (b *box) add(name string, run func(context.Context) error) {
	b.parts = append(b.parts, part{name: name, run: run})
}

func (b *box) addDoor(name string, run func(context.Context) error) {
	b.parts = append(b.parts, part{name: name, run: run, isDoor: true})
}

func (b *box) runParts(ctx context.Context) error {
	ctx = sleep.Together(ctx)
	failed := make(chan error, len(b.parts))
	var doors, others []func()
	for _, p := range b.parts {
		if p.isDoor {
			doors = append(doors, b.start(ctx, p, failed, doorStopTimeout))
		} else {
			others = append(others, b.start(ctx, p, failed, stopTimeout))
		}
	}
	var err error
	select {
	case <-ctx.Done():
	case err = <-failed:
	}
	b.log.Info("stopping")
	var closing sync.WaitGroup
	for _, stop := range doors {
		closing.Go(stop)
	}
	closing.Wait()
	for _, stop := range slices.Backward(others) {
		stop()
	}
	return err
}

// start runs a part until stop is called.
func (b *box) start(ctx context.Context, p part, failed chan<- error, timeout time.Duration) (stop func()) {
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := p.run(life); err != nil && !errors.Is(err, context.Canceled) {
			failed <- fmt.Errorf("%s: %w", p.name, err)
		}
	}()
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(timeout):
			b.log.Warn("gave up waiting for a part to stop", "part", p.name)
		}
	}
}
