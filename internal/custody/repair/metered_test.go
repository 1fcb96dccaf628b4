package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

func TestMeteredBoxesShedTheirFloorAndStandInOnlyForWantOfOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 6, 1, 100_000)
		metered := []roster.Box{"s4-0", "s5-0"}
		records := n.Publish(40, 1000)
		expect := func(copiesEach int, dead ...roster.Box) {
			t.Helper()
			time.Sleep(3 * deadline)
			var held int64
			for _, box := range metered {
				held += n.Box(box).Floor.Usage().Floor
			}
			if held != int64(copiesEach*len(records)*1000) {
				t.Errorf("without %v, the metered boxes hold %d bytes", dead, held)
			}
			for _, rec := range records {
				n.ExpectFloor(rec, dead...)
			}
		}
		n.Log.SetVenues(map[roster.Site]roster.Venue{"s4": {Metered: true}, "s5": {Metered: true}})
		expect(0)
		n.Crash("s3-0")
		expect(0, "s3-0")
		n.Crash("s2-0")
		expect(1, "s2-0", "s3-0")
		n.Restart("s2-0")
		n.Restart("s3-0")
		expect(0)
		n.ExpectSettled()
	})
}

func TestAMeteredBoxKeepsWhatTheOthersHaveNoRoomForAndThenNothingMoves(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := custodytest.Start(t, 1, 5, 1, 100_000)
		n.Publish(125, 1000) // 75% of five disks, and 94% of four
		n.Log.SetVenues(map[roster.Site]roster.Venue{"s4": {Metered: true}})
		time.Sleep(5 * time.Minute)
		expectFills(t, n, n.Names("s4-0"), 75, 85)
		expectFills(t, n, []roster.Box{"s4-0"}, 35, 50)
		made := adopted(n, n.Names()...)
		time.Sleep(15 * time.Minute)
		if more := adopted(n, n.Names()...) - made; more > 0 {
			t.Errorf("%d more copies were moved", more)
		}
	})
}
