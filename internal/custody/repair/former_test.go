package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Each box that has had the rover's place is a former holder until it says otherwise.
func TestThievesThatPassTheRoversPlaceAlongAreNotFirstInLineToStandIn(t *testing.T) {
	amongOrdinary(t, 8, 3, func(t *testing.T, n *custodytest.Network, rec object.Record) {
		stolen := append([]roster.Box{object.Rover(rec.Holders)}, n.Names(rec.Holders...)[:2]...)
		for _, box := range stolen {
			n.Resize(box, 10_000) // so that the leader does not choose it by chance
			n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true})
		}
		for i, box := range stolen[1:] {
			if err := n.AskToMove(rec, stolen[i], box); err != nil {
				t.Fatal(err)
			}
			time.Sleep(deadline)
		}
		for _, honest := range without(rec.Holders, stolen...) { // with time to repair between
			n.Crash(honest)
			time.Sleep(5 * deadline)
		}
		expectCopies(t, n, rec, custody.FloorBoxes-1, slices.Concat(stolen, rec.Holders)...)
	})
}
