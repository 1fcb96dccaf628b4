package ledger_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// leaveInAStall begins an order that its box gives up on only after some seconds, since its proposal is stuck in a connection.
// Later proposals get through. It returns what delivers that one to the leader after all.
func (n *network) leaveInAStall(box roster.Box, order func(context.Context) error) (deliver func()) {
	const stalledFor = 5 * time.Second
	var stuck atomic.Pointer[peer.Message]
	n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
		return from != box || m.Kind != peer.KindLedgerPropose || !stuck.CompareAndSwap(nil, &m)
	})
	var ordering sync.WaitGroup
	ordering.Go(func() {
		ctx, cancel := context.WithTimeout(n.Context(), stalledFor)
		defer cancel()
		order(ctx)
	})
	time.Sleep(time.Second)
	return func() {
		_, err := n.at(box).net.Call(n.Context(), n.status().Leader, *stuck.Load())
		ordering.Wait()
		n.must(err)
		time.Sleep(time.Second)
	}
}

func TestAnOrderThatIsStillUnderWayUndoesNoLaterOneAtItsBox(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := without(n.all, n.status().Leader)[0]
		l := n.at(box)
		deliver := n.leaveInAStall(box, func(ctx context.Context) error {
			return l.Configure(ctx, "maps", object.BucketChange{Private: new(false)})
		})
		n.must(l.Configure(n.Context(), "maps", object.BucketChange{Private: new(true)}))
		deliver()
		if !l.Bucket("maps").Private {
			n.Error("a bucket that was confirmed private is public")
		}
	})
}

func TestAnOrdinaryBoxsDrainStaysOffOnceItIsCalledOff(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		const box = "s1-1"
		l := n.at(box)
		deliver := n.leaveInAStall(box, func(ctx context.Context) error { return l.SetDraining(ctx, box, true) })
		n.must(l.SetDraining(n.Context(), box, false))
		deliver()
		if self, _ := l.Roster().Lookup(box); self.Draining {
			n.Error("it is draining")
		}
	})
}

func TestAnOrderWaitsForNoneThatSaysTheSameOrIsAboutSomethingElse(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := without(n.all, n.status().Leader)[0]
		l := n.at(box)
		defer n.leaveInAStall(box, func(ctx context.Context) error { return l.Set(ctx, "barrier", nil) })()
		ctx, cancel := context.WithTimeout(n.Context(), time.Second)
		defer cancel()
		n.must(l.Set(ctx, "barrier", nil))
		n.must(l.Set(ctx, "colour", []byte("red")))
	})
}

func TestAnOrderWhoseProvisoFailsWhileItWaitsIsNotProposed(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := without(n.all, n.status().Leader)[0]
		l := n.at(box)
		defer n.leaveInAStall(box, func(ctx context.Context) error { return l.Set(ctx, "colour", []byte("red")) })()
		errRevoked := errors.New("revoked")
		revokedAt := time.Now().Add(time.Second)
		ctx := caller.Assuming(n.Context(), func() error {
			if time.Now().After(revokedAt) {
				return errRevoked
			}
			return nil
		})
		err := l.Set(ctx, "colour", []byte("blue"))
		if colour, _ := l.Setting("colour"); !errors.Is(err, errRevoked) || string(colour) == "blue" {
			n.Errorf("it got %v, and the colour is %q", err, colour)
		}
	})
}

func TestAnOrderWhoseProvisoHasFailedIsNotProposedToTheNextLeader(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		deposed := n.status().Leader
		box := without(n.all, deposed)[0]
		l := n.at(box)
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool { return to != deposed || m.Kind != peer.KindLedgerPropose })
		var isRevoked atomic.Bool
		ctx := caller.Assuming(n.Context(), func() error {
			if isRevoked.Load() {
				return object.Refuse(object.Unauthenticated, "revoked")
			}
			return nil
		})
		answer := make(chan error, 1)
		go func() { answer <- l.Set(ctx, "colour", []byte("blue")) }()
		time.Sleep(time.Second)
		isRevoked.Store(true)
		n.kill(deposed)

		// The first leader may have committed it, for all that the box knows.
		if err := <-answer; err == nil || object.AsRefusal(err).Reason != object.NotNow {
			n.Errorf("it got %v, want NotNow", err)
		}
		n.must(n.unlessTooFew(l.Set(n.Context(), "shape", []byte("round"))))
		if colour, _ := l.Setting("colour"); string(colour) == "blue" {
			n.Error("the revoked order was carried out")
		}
	})
}
