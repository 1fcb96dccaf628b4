package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

func TestInALargeOutageLastCopiesAreRepairedAtOnceAndTheRestAfterThreeMinutes(t *testing.T) {
	scenario(t, 60, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(300, 2000)
		dead := n.Names()[36:]
		for _, box := range dead {
			n.Crash(box)
		}
		living := func(boxes []roster.Box) int { return len(without(slices.Clone(boxes), dead...)) }
		time.Sleep(deadline + 15*time.Second)
		for _, rec := range records {
			switch living(rec.Holders) {
			case 1:
				n.ExpectFloor(rec, dead...)
			case 2:
				if living(n.Holding(rec)) > 2 {
					t.Fatalf("version %d was still in two sites, and has been copied already", rec.Version)
				}
			}
		}
		time.Sleep(3 * time.Minute)
		for _, rec := range records {
			if living(rec.Holders) > 0 {
				n.ExpectFloor(rec, dead...)
			}
		}
	})
}
