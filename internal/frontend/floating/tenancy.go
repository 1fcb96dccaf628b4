package floating

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// lease is how long the kernel keeps the address of a box that has been killed or hangs. It counts in whole seconds.
	lease = 2 * time.Second
	// partingLease is the last that a box takes as it stops. The answers under way can end in that time, and after a restart
	// the address has never moved. With the takeover that otherwise follows, it is within the 5 s that are promised.
	partingLease = 3 * time.Second
	// renewEvery leaves a busy box most of a lease to be late in.
	renewEvery = 250 * time.Millisecond
	// A new holder announces itself firstAnnouncements times running, since a broadcast may be lost.
	firstAnnouncements = 3
	// checkEvery is how often a holder then looks for a rival, and announces itself again. That mends whatever a split network has left.
	checkEvery = 2 * time.Second
	// faultAfter outlasts any handing over. From then on, an address that another machine has is probed for only at each checkEvery.
	faultAfter = 5 * time.Second
)

var errAnswered = errors.New("another machine answers for it")

// A tenancy is one box's effort to hold one address, for as long as that is in its share.
type tenancy struct {
	address netip.Addr
	holder  *Holder
	link    Link
	log     *slog.Logger
	// released is called each time that the address has been given up.
	released func()
	end      context.CancelFunc
	// isStopping reports whether the whole box is.
	isStopping func() bool
	// isHome is set if the box is the address's home, and hasEnded once the address has been given up for good.
	isHome, hasEnded atomic.Bool

	mu sync.Mutex
	// renewed is when the lease last began, or zero if there is none.
	renewed time.Time
	// fault is what has been wrong since faultySince, if anything.
	fault       error
	faultySince time.Time
}

func (t *tenancy) isHeld() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.renewed) < lease
}

func (t *tenancy) lastingFault() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.faultySince) < faultAfter {
		return nil
	}
	return t.fault
}

func (t *tenancy) noteFault(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fault == nil {
		t.faultySince = time.Now()
	}
	t.fault = err
}

func (t *tenancy) noteRenewal(at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.renewed = at
}

func (t *tenancy) run(ctx context.Context) {
	defer t.hasEnded.Store(true)
	for ctx.Err() == nil {
		err := t.probe()
		if err == nil {
			t.noteFault(nil)
			err = t.hold(ctx)
		}
		t.noteFault(err)
		pause := renewEvery
		if t.lastingFault() != nil {
			pause = checkEvery
		}
		sleep.For(ctx, pause/2+rand.N(pause/2)) // so that two rivals don't keep in step
	}
}

func (t *tenancy) probe() error {
	isAnswered, err := t.link.IsAnswered(t.address)
	if isAnswered {
		return errAnswered
	}
	return err
}

// hold keeps the address until ctx ends, or its lease has run out, or it has a rival that it must yield to.
func (t *tenancy) hold(ctx context.Context) error {
	if ctx.Err() != nil {
		return nil
	}
	if err := t.renew(); err != nil {
		return err
	}
	t.log.Info("holding a floating address", "address", t.address)
	defer t.release()
	checked := time.Now()
	// Prompts have a goroutine of their own, so that thousands of them never hold up the lease.
	prompting, stop := context.WithCancel(ctx)
	var riders sync.WaitGroup
	defer riders.Wait()
	defer stop()
	riders.Go(func() { t.tendRiders(prompting) })
	for turn := 0; ; turn++ {
		switch {
		case turn < firstAnnouncements:
			t.noteFault(t.link.Announce(t.address))
		case time.Since(checked) >= checkEvery:
			checked = time.Now()
			rivalry := t.probe()
			if errors.Is(rivalry, errAnswered) && !t.isHome.Load() {
				return rivalry
			}
			t.noteFault(errors.Join(rivalry, t.announceIfHeld()))
		}
		// After a pause, another box may have the address, so it must be probed for again.
		if !sleep.Tick(ctx, renewEvery) || !t.isHeld() {
			return nil
		}
		if err := t.renew(); err != nil {
			return err
		}
	}
}

// tendRiders lists this box's connections, and prompts the riders of any that another box has listed.
// It does that twice, since the first may be lost, or come before the announcement.
func (t *tenancy) tendRiders(ctx context.Context) {
	var again []Connections
	for pause := renewEvery; sleep.Tick(ctx, pause); pause = listEvery {
		t.holder.tellSuccessors(t.address)
		taken := t.holder.takeLists(t.address)
		t.holder.prompt(append(again, taken...))
		again = taken
	}
}

func (t *tenancy) announceIfHeld() error {
	if !t.isHeld() {
		return nil
	}
	return t.link.Announce(t.address)
}

func (t *tenancy) renew() error {
	began := time.Now()
	err := t.link.Hold(t.address, lease)
	if err == nil {
		t.noteRenewal(began)
	}
	return err
}

func (t *tenancy) release() {
	isParting := t.isStopping() && t.isHeld()
	t.noteRenewal(time.Time{})
	defer t.released()
	if isParting && t.link.Hold(t.address, partingLease) == nil {
		return
	}
	if err := t.link.Release(t.address); err != nil {
		t.log.Warn("can't release a floating address, and so leaves its lease to run out", "address", t.address, "err", err)
		return
	}
	t.log.Info("released a floating address", "address", t.address)
}
