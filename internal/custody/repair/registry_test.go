package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
)

func TestASitesClerksKnowWhatHasMovedIntoItEvenIfTheyRestartBehindACut(t *testing.T) {
	scenario(t, 6, 4, func(t *testing.T, n *custodytest.Network) {
		clerks := custody.Boxes(custody.Clerks(n.Roster(), "s5"))
		heir := slices.DeleteFunc(custody.Boxes(n.Roster().In("s5")), func(box roster.Box) bool { return slices.Contains(clerks, box) })[0]
		records := n.Publish(12, 1000)
		for _, rec := range records {
			if !slices.Contains(rec.Holders, heir) {
				if err := n.Box(rec.Holders[0]).Keeper.HandOn(t.Context(), rec, heir); err != nil {
					t.Fatal(err)
				}
			}
		}
		expectKnown := func(after time.Duration) {
			t.Helper()
			time.Sleep(after)
			for _, rec := range records {
				for _, clerk := range clerks {
					if known := append(n.Box(clerk).Keeper.Holders(rec.Version), rec.Holders...); !slices.Contains(known, heir) {
						t.Errorf("%s thinks that version %d is on %v", clerk, rec.Version, known)
					}
				}
			}
		}
		expectKnown(time.Second)
		n.IsolateSites("s5")
		for _, clerk := range clerks {
			n.Restart(clerk)
		}
		expectKnown(45 * time.Second)
	})
}
