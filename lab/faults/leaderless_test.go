//go:build faults

package faults

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// Every trusted box dies, so there is no leader and no kept copy. A version's named holders then die
// too, with time to repair between, until only unnamed copies are left. No box has read it before.
func TestCopiesThatWereMadeWithNoLeaderAreReadOnceEveryNamedHolderIsDead(t *testing.T) {
	t.Parallel()
	for name, sites := range map[string]int{"small": 8, "large": 36} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, sites, 2, "--trusted", "1", "--trusted-sites", "3")
			trusted := trustedAmong(tr.Boxes)
			var w saved
			var named []*harness.Box
			for len(without(named, trusted...)) < judge.FloorBoxes {
				w = tr.publish(trusted[0], "cold/map", 20_000)
				named = tr.holdersOf(w)
			}
			time.Sleep(2 * time.Second) // for the record to be known everywhere
			tr.kill(append(named[:2:2], trusted...)...)
			harness.Within(t, judge.RepairedIn, "two stand-ins", func() error {
				if standIns := without(tr.holdersOf(w), named...); len(standIns) < 2 {
					return fmt.Errorf("it is on %v", standIns)
				}
				return nil
			})
			tr.kill(named[2])
			// Its site-mates would find a stand-in by asking around.
			readers := tr.running()
			for _, holder := range tr.holdersOf(w) {
				readers = without(readers, tr.Site(holder.Site)...)
			}
			reader := pick(tr.random, readers)
			if err := is(tr.newClient(judge.Nothing).get(reader, w.Name), w); err != nil {
				t.Error(err)
			}

			asked := time.Now()
			missing := reader.Get("cold/never", "Prefer", "wait=27")
			if missing.Status != http.StatusServiceUnavailable || time.Since(asked) > judge.VisibleIn {
				t.Errorf("a missing name got %d after %v", missing.Status, time.Since(asked))
			}
			tr.finish()
		})
	}
}
