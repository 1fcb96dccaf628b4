package keep_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
)

func TestFloorsWhoseHoldersHaveAllDiedAreRebuiltWithinNinetySeconds(t *testing.T) {
	scenarioOf(t, members(roomy/8, roomy/8, roomy/8), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		records := publishMany(t, n, 600, 1000)
		time.Sleep(soon)
		dead := slices.DeleteFunc(n.Names(), isTrustedHolder)[:6]
		records = slices.DeleteFunc(records, func(rec object.Record) bool { return len(without(rec.Holders, dead...)) > 0 })
		for _, box := range dead {
			n.Crash(box)
		}
		time.Sleep(90 * time.Second)
		lost := len(records)
		short := slices.DeleteFunc(records, func(rec object.Record) bool { return len(without(n.Holding(rec), dead...)) >= custody.FloorBoxes })
		if lost < 50 || len(short) > 0 {
			t.Errorf("of %d floors that were lost, %d are still short", lost, len(short))
		}
	})
}
