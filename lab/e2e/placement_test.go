package e2e

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestReadsAtAFarSiteDrawACloneThenAFloorCopyAndSilenceLeavesExactlyThree(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 5, 2, "--idle-after", idleAfter)
	o := n.Boxes[0].Publish("maps/line", harness.Noise("map", 200_000))
	var far []*harness.Box // the farthest site from the publisher that was given no copy
	for _, b := range n.Boxes {
		if site := n.Site(b.Site); len(harness.Holders(site, o)) == 0 {
			far = site
		}
	}
	every(t, 20*time.Millisecond, func() error { return harness.OnFloor(n.Boxes, o) })
	readEverywhere(t, far, o)

	began := time.Now()
	stop := demand(t, far, o)
	harness.Within(t, clonedIn, "a clone", func() error { return cloned(far, o) })
	harness.Within(t, clonedIn-time.Since(began), "reads that stay in the site", func() error {
		if far[0].Get(o.Name).Header.Get("Tidewater-Source") == "remote" {
			return errors.New("the bytes came from another site")
		}
		return nil
	})
	harness.Within(t, migratedIn-time.Since(began), "a floor copy", func() error {
		if len(harness.Holders(far, o)) == 0 {
			return errors.New("there is none in the far site")
		}
		return nil
	})

	stop()
	harness.Within(t, dissolvedIn, "dissolving", func() error { return settled(n.Boxes, o) })
}
