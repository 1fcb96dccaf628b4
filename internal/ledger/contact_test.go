package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestABoxWhoseConfirmationsAreLateIsOutOfTouchOnlyIfTheVotersDoNotAnswer(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		box := without(n.all, leader)[0]
		watch := n.at(box).WatchContact()
		go watch.Run(n.at(box).net.Context())
		time.Sleep(time.Second)
		defer watch.Attend()()
		heard := time.Now()
		later := n.status().Position + 100

		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool { return from != box || m.Kind != peer.KindLedgerPoll })
		time.Sleep(2 * time.Second)
		n.SetFilter(nil)
		n.seen(time.Second, n.publish(leader, "maps/a"), n.all)
		if limit := watch.Limit(heard, later); limit != later {
			n.Errorf("with no cut, a request may replace nothing after %d", limit)
		}

		n.Isolate(box, leader)
		time.Sleep(time.Second)
		n.Heal()
		time.Sleep(5 * time.Second)
		if watch.Limit(heard, later) == later {
			n.Error("the cut went unnoticed")
		}
	})
}
