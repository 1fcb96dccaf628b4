package ledger_test

import (
	"testing"
	"time"
)

func TestDeadVotersLoseTheirSeatsWithNoSpareSoTheRestMayRestart(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		dead := without(n.all, n.status().Leader)[:2]
		n.kill(dead...)
		n.settle(3)
		for _, box := range n.alive() {
			n.kill(box)
			time.Sleep(5 * time.Second)
			n.start(box)
			n.settle(3)
			n.seen(time.Second, n.publish(box, "maps/a"), n.alive())
		}
		n.start(dead...)
		n.settle(5)
		n.seen(time.Second, n.publish(dead[0], "maps/a"), n.all)
	})
}
