//go:build faults

package faults

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// Whatever a cut-off box serves while it runs freely, it must serve however it is paused. That includes versions before one that it can't reach.
func TestACutOffBoxServesWhatItHasHoweverItIsPaused(t *testing.T) {
	for name, c := range map[string]struct {
		pauses           int
		stopped, running time.Duration
	}{
		"three pauses": {pauses: 3, stopped: 2 * time.Second, running: 300 * time.Millisecond},
		"snatches":     {pauses: 32, stopped: 1200 * time.Millisecond, running: 40 * time.Millisecond},
		"long stalls":  {pauses: 16, stopped: 3 * time.Second, running: 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t, 6, 1, "--idle-after", "10m")
			b := n.Site("s5")[0]
			served := cutOffWithOldAndNew(t, n, b)
			var reads sync.WaitGroup
			for pause := range c.pauses {
				b.Pause()
				if pause%3 == 2 && (pause < c.pauses/2 || c.pauses == 3) { // the later pauses are for these reads to end in
					for _, o := range served {
						reads.Go(func() {
							if a := b.Get(o.Name); a.Is(o) != nil || a.Header.Get("Tidewater-Stale") != "1" {
								t.Errorf("in pause %d, want version %d marked stale: %v", pause, o.Version, a.Is(o))
							}
						})
					}
				}
				time.Sleep(c.stopped)
				b.Resume()
				time.Sleep(c.running)
			}
			ended := time.Now()
			reads.Wait()
			if c.pauses > 3 && time.Since(ended) > c.stopped {
				t.Error("some reads were answered only once the pauses had ended")
			}
		})
	}
}

// A box has the first version of some names, a box on its side of a cut has the second, and the third is out of reach.
// Every answer is read late, which must not make the first seem the best that there is.
func TestAStarvedBoxBehindACutServesTheNewestVersionInReach(t *testing.T) {
	t.Parallel()
	flags := []string{"--idle-after", "10m"}
	// With NAT, the neighbour must be routed to be in reach, and ordinary so as to keep no third version.
	sites := max(6, harness.SitesWithRouted(t, 4))
	if sites > 6 {
		flags = append(flags, "--trusted-sites", "3")
	}
	n := harness.Start(t, sites, 1, flags...)
	b := n.Site("s5")[0]
	neighbour := n.Site("s3")[0]
	names := numbered("maps", 12)
	publish := func(edition string, readAt *harness.Box) (objects []harness.Object) {
		for _, name := range names {
			o := n.Boxes[0].Publish(name, harness.Noise(name+edition, 1_000_000))
			objects = append(objects, o)
			if readAt != nil {
				harness.AwaitVisible(t, []*harness.Box{readAt}, o, time.Now())
			}
		}
		return objects
	}
	publish("first", b)
	b.Pause()
	second := publish("second", neighbour)
	neighbour.Pause()
	publish("third", nil)
	b.Resume()
	neighbour.Resume()
	harness.AwaitVisible(t, n.Boxes, n.Boxes[0].Publish("maps/last", []byte("x")), time.Now())
	n.Cut(b.Site, neighbour.Site)

	stutter := &workers{stopping: make(chan struct{})}
	defer stutter.stop()
	stutter.every(20*time.Millisecond, func() {
		b.Pause()
		time.Sleep(1200 * time.Millisecond)
		b.Resume()
	})
	time.Sleep(harness.VisibleIn)
	var reads sync.WaitGroup
	for _, o := range second {
		reads.Go(func() {
			if a := b.Get(o.Name, "Range", "bytes=900000-900099"); a.Has(http.StatusPartialContent) != nil || a.Version() != o.Version {
				t.Errorf("want version %d of %s, and got %d: %v", o.Version, o.Name, a.Version(), a.Has(http.StatusPartialContent))
			}
		})
	}
	reads.Wait()
}

// cutOffWithOldAndNew cuts a box off, and returns what it then serves: some names' newest versions, and the version before of others, whose newest it knows.
func cutOffWithOldAndNew(t *testing.T, n *harness.Network, b *harness.Box) (served []harness.Object) {
	var old []harness.Object
	for _, name := range numbered("menus", 16) {
		o := n.Boxes[0].Publish(name, harness.Noise(name, 100_000))
		harness.AwaitVisible(t, []*harness.Box{b}, o, time.Now())
		old = append(old, o)
	}
	// The box is paused so that it gets no floor copy of these, and they are too large to be fetched whole ahead of demand.
	b.Pause()
	var last harness.Object
	for _, o := range old[:8] {
		last = n.Boxes[0].Publish(o.Name, harness.Noise(o.Name+" again", 1_000_000))
	}
	b.Resume()
	harness.Within(t, harness.VisibleIn, "the box hears of the new versions", func() error {
		if a := harness.Do(http.MethodHead, b.URL+"/"+last.Name, nil); a.Version() != last.Version {
			return fmt.Errorf("it has version %d", a.Version())
		}
		return nil
	})
	n.Cut(b.Site)
	time.Sleep(harness.VisibleIn)
	served = slices.DeleteFunc(old, func(o harness.Object) bool { return b.Get(o.Name).Is(o) != nil })
	if len(served) <= 8 {
		t.Fatalf("the box serves only %d of the first versions", len(served))
	}
	return served
}
