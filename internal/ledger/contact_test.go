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

func TestEntriesThatComeRoundACutFromTheLeaderDoNotHideIt(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		box := without(n.all, leader)[0]
		watch := n.at(box).WatchContact()
		go watch.Run(n.at(box).net.Context())
		time.Sleep(time.Second)

		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			return from != box || to != leader || m.Kind == peer.KindLedgerPoll
		})
		defer watch.Attend()()
		heard := time.Now()
		before := n.at(box).Position()
		write := func() {
			for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
				n.seen(time.Second, n.publish(leader, "maps/a"), []roster.Box{box})
			}
		}
		write()
		if present := n.at(box).Position(); watch.Limit(heard, present) != present {
			n.Error("answers that are 2 s late, as on a full uplink, were taken for a cut")
		}
		write()
		midway := n.at(box).Position()
		write()
		heardLater := time.Now()
		write()
		if limit := watch.Limit(heardLater, n.at(box).Position()); limit < midway {
			n.Errorf("a request that came 2 s after position %d may replace nothing after %d", midway, limit)
		}
		if limit := watch.Limit(heard, n.at(box).Position()); limit > before {
			n.Errorf("in the cut, a request from position %d may replace %d", before, limit)
		}

		n.SetFilter(nil)
		time.Sleep(2 * time.Second)
		present := n.at(box).Position()
		if limit := watch.Limit(heard, present); limit > before {
			n.Errorf("after the heal, a request from position %d may replace %d", before, limit)
		}
		heard = time.Now()
		time.Sleep(2 * time.Second)
		if limit := watch.Limit(heard, present); limit != present {
			n.Errorf("a request that came after the heal may replace nothing after %d", limit)
		}
	})
}
