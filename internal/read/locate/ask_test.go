package locate

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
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
