package locate

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// A cutNet knows that it is cut off, and its dials fail after a while, until it heals.
type cutNet struct {
	peer.Network
	failsAfter time.Duration
	healsAt    time.Time
	dials      atomic.Int64
}

func (n *cutNet) Link(box roster.Box) peer.Link {
	link := n.Network.Link(box)
	link.BeyondCut = time.Now().Before(n.healsAt)
	return link
}

func (n *cutNet) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if !n.Link(to).BeyondCut {
		return n.Network.Call(ctx, to, m)
	}
	n.dials.Add(1)
	select {
	case <-time.After(n.failsAfter):
	case <-ctx.Done():
	}
	return peer.Reply{}, peer.ErrUnreachable
}

func TestAQuestionThatMetSilenceBeyondAKnownCutIsPutAgainOnlyAtTheHeal(t *testing.T) {
	const dial = 1400 * time.Millisecond
	for name, c := range map[string]struct {
		failsAfter, healsAfter time.Duration
		dials                  int64
		err                    error
	}{
		"no heal":                  {failsAfter: dial, healsAfter: time.Hour, dials: 1, err: errSilent},
		"a heal within its time":   {failsAfter: dial, healsAfter: 2 * time.Second, dials: 1},
		"failures, but no silence": {healsAfter: time.Hour, dials: 4, err: errSilent},
	} {
		inTown(t, 3, func(t *testing.T, w *town) {
			l := w.locators[reader]
			began := time.Now()
			net := &cutNet{Network: l.Net, failsAfter: c.failsAfter, healsAt: began.Add(c.healsAfter)}
			l.Net = net
			_, err := l.askDirectly(t.Context(), firstHolder, nil)
			if !errors.Is(err, c.err) || net.dials.Load() != c.dials {
				t.Errorf("%s: %d dials gave %v", name, net.dials.Load(), err)
			}
			if took := time.Since(began); err != nil && took != firstSilence {
				t.Errorf("%s: the holder had %v", name, took)
			}
		})
	}
}

// A pausingContext keeps the first that waits on it from running for a while.
type pausingContext struct {
	context.Context
	pause time.Duration
}

func (c *pausingContext) Done() <-chan struct{} {
	time.Sleep(c.pause)
	c.pause = 0
	return c.Context.Done()
}

func TestADialThatFailedWhileTheBoxWasPausedIsMadeAgainBeyondAKnownCut(t *testing.T) {
	const dial = 1400 * time.Millisecond
	inTown(t, 3, func(t *testing.T, w *town) {
		l := w.locators[reader]
		net := &cutNet{Network: l.Net, failsAfter: dial, healsAt: time.Now().Add(time.Hour)}
		l.Net = net
		go l.Liveness.Run(&pausingContext{Context: t.Context(), pause: dial}, func(time.Duration) bool { return false })
		if _, err := l.askDirectly(t.Context(), firstHolder, nil); err != errSilent || net.dials.Load() != 2 {
			t.Errorf("%d dials gave %v", net.dials.Load(), err)
		}
	})
}

// A chokedNet shares every connection, and brings each answer after a queue.
type chokedNet struct {
	peer.Network
	queue time.Duration
	dials atomic.Int64
}

func (n *chokedNet) Link(roster.Box) peer.Link { return peer.Link{Shared: true} }

func (n *chokedNet) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if m.Direct {
		n.dials.Add(1)
	}
	sleep.For(ctx, n.queue)
	return n.Network.Call(ctx, to, m)
}

func TestAQuestionThatWaitsInAChokedUplinkCausesNoDial(t *testing.T) {
	inTown(t, 3, func(t *testing.T, w *town) {
		l := w.locators[reader]
		net := &chokedNet{Network: l.Net, queue: 4 * time.Second}
		l.Net = net
		l.Backlog = func(time.Time) time.Duration { return net.queue }
		if _, err := l.ask(t.Context(), firstHolder, nil); err != nil || net.dials.Load() > 0 {
			t.Errorf("%d dials gave %v", net.dials.Load(), err)
		}
	})
}
