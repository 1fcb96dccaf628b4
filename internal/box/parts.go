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

// A stage says when a part stops.
type stage int

const (
	// last parts stop one by one, in the opposite order to their start.
	last stage = iota
	// roles are given up first, while clients are still served, since whatever steers them here needs time to notice.
	roles
	// doors then close together, while all that their requests need still runs.
	doors
)

// A part runs until its context ends. If it returns an error before then, the box stops.
type part struct {
	name  string
	run   func(context.Context) error
	stage stage
}

// add has a part run with the box.
func (b *box) add(name string, run func(context.Context) error) {
	b.addAt(last, name, run)
}

func (b *box) addAt(s stage, name string, run func(context.Context) error) {
	b.parts = append(b.parts, part{name: name, run: run, stage: s})
}

func (b *box) runParts(ctx context.Context) error {
	ctx = sleep.Together(ctx)
	failed := make(chan error, len(b.parts))
	stops := map[stage][]func(){}
	for _, p := range b.parts {
		stops[p.stage] = append(stops[p.stage], b.start(ctx, p, failed))
	}
	var err error
	select {
	case <-ctx.Done():
	case err = <-failed:
		b.log.Error("a part has failed", "err", err)
	}
	b.log.Info("stopping")
	for _, s := range []stage{roles, doors} {
		var stopping sync.WaitGroup
		for _, stop := range stops[s] {
			stopping.Go(stop)
		}
		stopping.Wait()
	}
	for _, stop := range slices.Backward(stops[last]) {
		stop()
	}
	return err
}

// start runs a part until stop is called.
func (b *box) start(ctx context.Context, p part, failed chan<- error) (stop func()) {
	timeout := doorStopTimeout
	if p.stage == last {
		timeout = stopTimeout
	}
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
