package ledger_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/roster"
)

// Every box that another follows is stopped in turn, at a different point of the beat, and a record is published at once.
func TestAStoppedRelayCostsAFewHundredMilliseconds(t *testing.T) {
	for name, s := range map[string]shape{"stations": {sites: 9, boxes: 3}, "lone boxes": {sites: 9, boxes: 1}, "malls": {sites: 2, boxes: 16}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, s, func(n *network) {
				n.SetRTT(farApart)
				time.Sleep(25 * time.Second) // until each has chosen the nearest voter
				leader := n.status().Leader
				var relays []roster.Box
				for _, box := range n.all {
					if p := n.at(box).Status().Following; p != "" && p != leader && !slices.Contains(relays, p) {
						relays = append(relays, p)
					}
				}
				if len(relays) == 0 {
					n.Fatal("there is no relay to stop")
				}
				var slowest time.Duration
				for _, relay := range relays {
					n.Pause(relay)
					for range 4 {
						slowest = max(slowest, n.seen(500*time.Millisecond, n.publish(leader, "maps/a"), without(n.all, relay)))
					}
					n.Resume(relay)
					time.Sleep(5130 * time.Millisecond)
				}
				n.Logf("%d relays; the slowest record was known everywhere after %v", len(relays), slowest)
			})
		})
	}
}
