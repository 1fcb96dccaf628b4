package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestAStandInThatSaysForEverThatItIsStillFetchingIsReplaced(t *testing.T) {
	for _, fetched := range []int{0, 20} {
		t.Run(fmt.Sprint("having fetched ", fetched), func(t *testing.T) {
			scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
				rec := publishOn(t, n, fetched+1, 2000, "s0-0", "s1-0", "s2-0")[fetched]
				n.Crash("s3-0")
				n.Crash("s3-1")
				thief := custodytest.Thief{Says: custody.Lacks, Lacks: map[object.CopysetID]int{rec.Copyset: 1}, HasBefore: rec.Version}
				n.Steal("s1-1", thief) // the only box in a third site
				n.Crash("s1-0")
				time.Sleep(deadline + deadline/2)
				if !slices.Contains(n.Log.Names(rec), "s1-1") {
					t.Fatal("the thief was not asked to stand in")
				}
				if belowFloor(n, "s0-0") != 1 {
					t.Error("it is not shown as short")
				}
				time.Sleep(8 * deadline)
				if holders := without(n.Holding(rec), "s1-0"); len(holders) < custody.FloorBoxes {
					t.Errorf("it is only on %v", holders)
				}
			})
		})
	}
}

func TestTwoStolenStandInsCannotTakeTurnsAtALargeCopyset(t *testing.T) {
	scenario(t, 3, 3, func(t *testing.T, n *custodytest.Network) {
		rec := publishOn(t, n, 1, 4_000_000, "s0-0", "s1-0", "s2-0")[0] // so each has over ten minutes, by when the other is forgiven
		for _, box := range []roster.Box{"s1-1", "s1-2"} {
			n.Steal(box, custodytest.Thief{Says: custody.Lacks, Lacks: map[object.CopysetID]int{rec.Copyset: 1}})
		}
		n.Crash("s1-0")
		time.Sleep(25 * time.Minute)
		if holders := without(n.Holding(rec), "s1-0"); len(holders) < custody.FloorBoxes {
			t.Errorf("it is only on %v", holders)
		}
	})
}

func TestAnHonestStandInOnAThinLinkHasTimeForAllItsCopysets(t *testing.T) {
	scenario(t, 4, 2, func(t *testing.T, n *custodytest.Network) {
		var records []object.Record
		for _, first := range []roster.Box{"s0-0", "s0-1"} {
			for _, second := range []roster.Box{"s2-0", "s2-1"} {
				records = append(records, publishOn(t, n, 40, 100_000, first, "s1-0", second)...)
			}
		}
		n.Crash("s3-0")
		n.Crash("s3-1")
		n.Throttle("s1-1", 20_000)
		n.Crash("s1-0")
		time.Sleep(20 * time.Minute)
		for _, rec := range records {
			if !slices.Contains(n.Holding(rec), "s1-1") {
				t.Fatalf("version %d is on %v", rec.Version, n.Holding(rec))
			}
		}
	})
}
