package publish_test

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func heldBy(box roster.Box, records []object.Record) (count int) {
	for _, rec := range records {
		if slices.Contains(rec.Holders, box) {
			count++
		}
	}
	return count
}

func TestAPublishWaitsForASlowBoxToSpareAMeteredOneButNotForADeadOne(t *testing.T) {
	scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.Log.SetVenues(map[roster.Site]roster.Venue{"s3": {Metered: true}})
		slowDown(n, "s2-0")
		if held := heldBy("s3-0", n.Publish(10, 200_000)); held > 0 {
			t.Errorf("the metered box was given %d versions", held)
		}
		n.Pause("s2-0")
		if heldBy("s3-0", n.Publish(1, 200_000)) != 1 {
			t.Error("the metered box did not stand in")
		}
	})
}

func TestAMeteredBoxTakesPublishesOnlyOnceTheOthersAreFull(t *testing.T) {
	scenario(t, 6, 1, 1_050_000, func(t *testing.T, n *custodytest.Network) {
		n.Log.SetVenues(map[roster.Site]roster.Venue{"s3": {Metered: true}, "s4": {Metered: true}, "s5": {Metered: true}})
		first := heldBy("s3-0", n.Publish(10, 100_000))
		second := heldBy("s3-0", n.Publish(3, 100_000))
		if first != 0 || second != 3 {
			t.Errorf("it took %d of those that fitted elsewhere, and %d of the three that didn't", first, second)
		}
	})
}

func TestAThinUplinkIsGivenSmallVersionsAndNoLargeOnes(t *testing.T) {
	scenario(t, 4, 1, 10*roomy, func(t *testing.T, n *custodytest.Network) {
		n.Log.SetVenues(map[roster.Site]roster.Venue{"s3": {UplinkMbit: 4}})
		small := heldBy("s3-0", n.Publish(20, 10_000))
		large := heldBy("s3-0", n.Publish(20, 500_000))
		if small == 0 || large > 0 {
			t.Errorf("it was given %d small versions and %d large ones", small, large)
		}
	})
}
