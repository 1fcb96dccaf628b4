package ledger_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// refuseInAStall has a box give up on a write whose proposal is stuck in a connection. It returns what delivers that to the leader after all.
func (n *network) refuseInAStall(box roster.Box, write func() error) (deliver func()) {
	n.Helper()
	leader := n.status().Leader
	var stuck atomic.Pointer[peer.Message]
	n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		if from == box && m.Kind == peer.KindLedgerPropose {
			stuck.CompareAndSwap(nil, &m)
			return false
		}
		return true
	})
	if err := write(); reason(err) != object.NotNow {
		n.Fatalf("the write was not given up: %v", err)
	}
	n.Isolate(box) // which also loses whatever else it has proposed
	time.Sleep(5 * time.Second)
	n.SetFilter(nil)
	n.Heal()
	return func() {
		_, err := n.at(box).net.Call(n.Context(), leader, *stuck.Load())
		n.must(err)
		time.Sleep(time.Second)
	}
}

func TestAWriteThatWasGivenUpUndoesNoLaterOneAtItsBox(t *testing.T) {
	const name = "maps/a"
	t.Parallel()
	for kind, write := range map[string]func(*run) error{
		"a deletion": func(l *run) error {
			_, err := l.Delete(l.net.Context(), name, object.Condition{})
			return err
		},
		"a publish": func(l *run) error {
			_, err := l.publish(name, object.Condition{})
			return err
		},
		"an order": func(l *run) error {
			return l.Configure(l.net.Context(), "maps", object.BucketChange{Private: new(false)})
		},
	} {
		t.Run(kind, func(t *testing.T) {
			simulate(t, threeVoters, func(n *network) {
				box := without(n.all, n.status().Leader)[0]
				l := n.at(box)
				deliver := n.refuseInAStall(box, func() error { return write(l) })
				confirmed := n.publish(box, name)
				n.must(l.Configure(n.Context(), "maps", object.BucketChange{Private: new(true)}))
				deliver()
				if newest, _ := l.Newest(name); newest.Version != confirmed.Version || !l.Bucket("maps").Private {
					n.Errorf("version %d is the newest, after %d; the bucket is private: %t", newest.Version, confirmed.Version, l.Bucket("maps").Private)
				}
			})
		})
	}
}

func TestABoxProposesNoWriteUntilThoseThatItGaveUpAreCalledOff(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := without(n.all, n.status().Leader)[0]
		n.refuseInAStall(box, func() error { return n.at(box).Set(n.Context(), "colour", []byte("red")) })
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			return m.Kind != peer.KindLedgerPropose || !bytes.Contains(m.Body, []byte("called-off"))
		})
		if n.at(box).Set(n.Context(), "colour", []byte("blue")) == nil {
			n.Error("it was confirmed while the first could still undo it")
		}
		n.SetFilter(nil)
		time.Sleep(5 * time.Second)
		n.must(n.at(box).Set(n.Context(), "colour", []byte("blue")))
	})
}
