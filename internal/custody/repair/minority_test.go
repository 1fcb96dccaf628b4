package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

// A box stops asking after another once they share nothing, so it can't take that one's past answers for present ones.
func TestFormerCoHoldersDoNotHideACutFromItsSmallSide(t *testing.T) {
	scenario(t, 6, 2, func(t *testing.T, n *custodytest.Network) {
		rec := n.Publish(1, 2000)[0]
		stays := n.Box(rec.Holders[0]).Net.Self()
		moves := rec.Holders[1]
		var site []roster.Box
		for _, m := range n.Roster().In(stays.Site) {
			site = append(site, m.Box)
		}
		for _, to := range n.Names(slices.Concat(rec.Holders, site)...) {
			if err := n.Box(moves).Repairer.HandOn(t.Context(), rec, to); err != nil {
				t.Fatal(err)
			}
			moves = to
			time.Sleep(5 * time.Second)
		}
		n.IsolateSites(stays.Site)
		time.Sleep(55 * time.Second)
		if made := adopted(n, site...); made != 0 {
			t.Errorf("the site that was cut off made %d copies in its first minute", made)
		}
	})
}
