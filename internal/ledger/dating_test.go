package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// One voter is silent, so a leader that read every clock would take a second over it.
func TestWhoeverHasHeardFromANewLeaderHasHeardTheDate(t *testing.T) {
	t.Parallel()
	for name, hasHeard := range map[string]func(*run) bool{
		"by a lease": func(r *run) bool { return r.Status().Fresh },
		"by a publish": func(r *run) bool {
			_, err := r.publish("maps/a", object.Condition{})
			return err == nil && r.Status().Fresh
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
				n.Pause(n.all[4])
				restarted := n.all[:4]
				n.kill(restarted...)
				n.start(restarted...)
				box := n.at(restarted[0])
				n.within(20*time.Second, "it hears from a leader", func() bool { return hasHeard(box) })
				if _, current := box.Date(); !current {
					n.Error("it does not know the date")
				}
			})
		})
	}
}

// The clocks take longer to read than a lease takes to confirm.
func TestANewLeaderConfirmsNoLeaseUntilItHasReadTheClocks(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindLedgerStanding {
				time.Sleep(600 * time.Millisecond)
			}
			return true
		})
		defer time.Sleep(time.Second) // for what is held up
		defer n.SetFilter(nil)
		n.kill(n.all...)
		n.start(n.all...)
		box := n.at(n.all[0])
		n.within(20*time.Second, "it has a lease", func() bool { return box.Status().Fresh })
		if _, current := box.Date(); !current {
			n.Error("it does not know the date")
		}
	})
}
