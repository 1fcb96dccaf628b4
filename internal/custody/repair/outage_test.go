package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
)

func TestInALargeOutageRepairBeginsAfterTheUsualGrace(t *testing.T) {
	scenario(t, 60, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(300, 2000)
		dead := n.Names()[36:]
		for _, box := range dead {
			n.Crash(box)
		}
		time.Sleep(deadline + 15*time.Second)
		for left := range 2 { // last copies first
			for _, rec := range records {
				if len(without(slices.Clone(rec.Holders), dead...)) == left+1 {
					n.ExpectFloor(rec, dead...)
				}
			}
			time.Sleep(15 * time.Second)
		}
	})
}
