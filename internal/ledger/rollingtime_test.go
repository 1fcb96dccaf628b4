package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/voting"
)

func TestTheLedgersTimeKeepsUpWhileTheLeadersFollowersRestartInTurn(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1, oneBoot: true}, func(n *network) {
		leader := n.status().Leader
		rec := n.publish(leader, "menus/today")
		began := time.Now()
		for turn := range 30 {
			box := without(n.all, leader)[turn%2]
			n.kill(box)
			time.Sleep(2 * time.Second)
			n.start(box)
			n.within(20*time.Second, "it votes again", func() bool { return n.at(box).Status().WaitingFor == "" })
			time.Sleep(time.Second)
		}
		if lag := time.Since(began) - n.at(leader).Age(rec); lag < 0 || lag > voting.MaxStep+voting.LedgerTick+time.Second {
			n.Errorf("after %v, a record's age is %v short", time.Since(began), lag)
		}
	})
}
