package repair_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Each box is the accomplice in turn, so that it is once the first in the version's lot.
func TestAnAccomplicesFalseConsentHasNoCopyMadeOverAndOver(t *testing.T) {
	const (
		sites = 12
		// mostCopies allows for a stand-in, its move, and one more try.
		mostCopies = 3
	)
	for other := range sites - 3 {
		t.Run(fmt.Sprint(other), func(t *testing.T) {
			amongOrdinary(t, sites, 1, func(t *testing.T, n *custodytest.Network, rec object.Record) {
				holder := rec.Rover()
				accomplice := n.Names(rec.Holders...)[other]
				for _, box := range []roster.Box{holder, accomplice} {
					n.Steal(box, custodytest.Thief{Says: custody.Holds, Verifies: true})
				}
				n.Sponsor(rec, holder, accomplice)
				time.Sleep(deadline)
				n.Crash(rec.Holders[0])
				time.Sleep(5 * deadline)
				made := adopted(n, n.Names(holder, accomplice, rec.Holders[0])...)
				if made > mostCopies {
					t.Errorf("honest boxes made %d copies", made)
				}
			})
		})
	}
}
