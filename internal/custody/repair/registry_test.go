package repair_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
)

func TestASitesLocalRegistrarsKnowWhatHasMovedIntoItEvenIfTheyRestartBehindACut(t *testing.T) {
	scenario(t, 6, 4, func(t *testing.T, n *custodytest.Network) {
		localRegistrars := custody.Boxes(custody.LocalRegistrars(n.Roster(), "s5"))
		recipient := slices.DeleteFunc(custody.Boxes(n.Roster().In("s5")), func(box roster.Box) bool { return slices.Contains(localRegistrars, box) })[0]
		records := n.Publish(12, 1000)
		for _, rec := range records {
			if !slices.Contains(rec.Holders, recipient) {
				if err := n.Box(rec.Holders[0]).Repairer.HandOn(t.Context(), rec, recipient); err != nil {
					t.Fatal(err)
				}
			}
		}
		expectKnown := func(after time.Duration) {
			t.Helper()
			time.Sleep(after)
			for _, rec := range records {
				for _, localRegistrar := range localRegistrars {
					if known := append(n.Box(localRegistrar).Repairer.Holders(rec.Version), rec.Holders...); !slices.Contains(known, recipient) {
						t.Errorf("%s thinks that version %d is on %v", localRegistrar, rec.Version, known)
					}
				}
			}
		}
		expectKnown(time.Second)
		n.IsolateSites("s5")
		for _, localRegistrar := range localRegistrars {
			n.Restart(localRegistrar)
		}
		expectKnown(45 * time.Second)
	})
}
