package ledger_test

import (
	"testing"
	"time"
)

func TestTwoRecoveriesIntoOneEpochAreToldApart(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		before := n.publish(n.all[0], "maps/a")
		n.seen(5*time.Second, before, n.all)
		_, shared := n.at(n.all[0]).HistoryID(before.Version)
		n.kill(n.all...)
		n.history = nil // the fork is meant
		ids := map[uint64]bool{}
		for _, box := range n.all[:2] {
			n.recoverOn(box)
			n.start(box)
			n.within(10*time.Second, "the epoch is opened", n.at(box).Recovered)
			if _, id := n.at(box).HistoryID(before.Version); id != shared {
				n.Errorf("what both have kept was of history span %d, and is now of %d", shared, id)
			}
			opening := n.at(box).Opening(n.at(box).Position())
			if _, id := n.at(box).HistoryID(opening - 1); id != 0 {
				n.Errorf("a position that was given up is of history span %d", id)
			}
			_, id := n.at(box).HistoryID(opening)
			ids[id] = true
			n.kill(box)
			n.history = nil
		}
		if len(ids) != 2 || ids[0] || shared == 0 {
			n.Errorf("their ids are %v", ids)
		}
	})
}
