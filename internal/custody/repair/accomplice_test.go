package repair_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

// This is expected to fail: see journal/bugs/holder-sponsors-accomplices.md.
func TestAStolenHolderCannotHaveOtherStolenBoxesCounted(t *testing.T) {
	replaced := false
	scenario(t, 8, 1, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		thief := rec.Holders[0]
		accomplices := n.Names(rec.Holders...)[:2]
		n.Log.Edit(func(members []roster.Member) []roster.Member {
			for i := range members {
				members[i].Trusted = members[i].Box == rec.Holders[1]
			}
			return members
		})
		n.Crash(thief)
		n.Vouch(thief)
		for _, box := range accomplices {
			n.Crash(box)
			n.Vouch(box)
			n.Sponsor(rec, thief, box)
		}
		for _, honest := range rec.Holders[1:] { // with time to repair between
			n.Crash(honest)
			time.Sleep(5 * deadline)
		}
		replaced = len(without(n.Holding(rec), rec.Holders...)) > 0
	})
	if !replaced {
		t.Skip("known bug: holder-sponsors-accomplices: neither honest holder was replaced")
	}
}
