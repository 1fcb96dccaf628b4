package ledger_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

var sites = flag.Int("sites", 0, "how many sites of five boxes TestAtScale runs; it is skipped without")

// TestAtScale times publishes to the last box, while one box in twenty is killed or paused.
func TestAtScale(t *testing.T) {
	if *sites == 0 {
		t.Skip("give -sites")
	}
	simulate(t, shape{sites: *sites, boxes: 5}, func(n *network) {
		n.SetRTT(farApart)
		time.Sleep(10 * time.Second)
		var messages atomic.Int64
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			if n.members[from].Site != n.members[to].Site {
				messages.Add(1)
			}
			return true
		})
		time.Sleep(10 * time.Second)
		n.Logf("idle: %.1f messages a second between sites, not counting answers", float64(messages.Load())/10)

		random := rand.New(rand.NewPCG(1, 1))
		healthy := n.all
		const publishes = 300
		for _, faults := range []int{0, len(n.all) / 20} {
			var times []time.Duration
			for i := range publishes {
				for range (i+1)*faults/publishes - i*faults/publishes {
					victim := healthy[random.IntN(len(healthy))]
					healthy = without(healthy, victim)
					if random.IntN(2) == 0 {
						n.kill(victim)
					} else {
						n.Pause(victim)
					}
				}
				times = append(times, n.seen(10*time.Second, n.publish(healthy[random.IntN(len(healthy))], "maps/a"), healthy))
				if !n.fresh(healthy) {
					n.Error("a healthy box went stale")
				}
			}
			slices.Sort(times)
			n.Logf("%d faults: from acknowledgement to the last box, p50 %v, p99 %v, max %v", faults, times[publishes/2], times[publishes*99/100-1], times[publishes-1])
		}
	})
}
