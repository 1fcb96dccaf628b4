// Package e2e tests the promises from outside, on real processes.
package e2e

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) {
	// The scenarios mostly wait, so even a small machine can run several. -parallel overrides this.
	flag.Set("test.parallel", "8")
	harness.Main(m)
}

// What the product promises with --idle-after 10s and steady demand from one site.
const (
	idleAfter   = "10s"
	clonedIn    = 20 * time.Second
	migratedIn  = 60 * time.Second
	dissolvedIn = 60 * time.Second
)

// publishSome publishes distinct objects through the boxes in turn.
func publishSome(boxes []*harness.Box, folder string, count, size int) []harness.Object {
	var objects []harness.Object
	for i := range count {
		name := fmt.Sprintf("%s/%d", folder, i)
		objects = append(objects, boxes[i%len(boxes)].Publish(name, harness.Noise(name, size)))
	}
	return objects
}

// readEverywhere insists that every box serves every object, by VisibleIn from now.
func readEverywhere(t *testing.T, boxes []*harness.Box, objects ...harness.Object) {
	t.Helper()
	since := time.Now()
	for _, o := range objects {
		harness.AwaitVisible(t, boxes, o, since)
	}
}

// demand reads an object steadily at some boxes, checking every answer, until stop is called.
func demand(t *testing.T, boxes []*harness.Box, o harness.Object) (stop func()) {
	i := 0
	return every(t, 50*time.Millisecond, func() error {
		i++
		return boxes[i%len(boxes)].Get(o.Name).Is(o)
	})
}

// every repeats a check in the background, until it fails, stop is called or the test ends.
func every(t *testing.T, pause time.Duration, check func() error) (stop func()) {
	stopping := make(chan struct{}, 1)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			if err := check(); err != nil {
				t.Error(err)
				return
			}
			select {
			case <-stopping:
				return
			case <-time.After(pause):
			}
		}
	}()
	stop = func() {
		select {
		case stopping <- struct{}{}:
		default:
		}
		<-stopped
	}
	t.Cleanup(stop)
	return stop
}

// copiesOf counts the copies of an object that boxes say they have, by kind.
func copiesOf(boxes []*harness.Box, o harness.Object) (floor, demand int, err error) {
	for _, b := range boxes {
		copies, err := b.Copies(o.Name)
		if err != nil {
			return 0, 0, err
		}
		for _, c := range copies {
			if c.Version == o.Version && c.Kind == "floor" {
				floor++
			} else if c.Version == o.Version {
				demand++
			}
		}
	}
	return floor, demand, nil
}

// cloned checks that one of boxes has a copy of either kind.
func cloned(boxes []*harness.Box, o harness.Object) error {
	floor, demand, err := copiesOf(boxes, o)
	if err == nil && floor+demand == 0 {
		return errors.New("there is no copy there")
	}
	return err
}

// settled checks that there are exactly three floor copies and no others, by the boxes' word and their disks.
func settled(boxes []*harness.Box, o harness.Object) error {
	floor, demand, err := copiesOf(boxes, o)
	if holders := harness.Holders(boxes, o); err == nil && (floor != 3 || demand != 0 || len(holders) != 3) {
		return fmt.Errorf("%s has %d floor and %d demand copies, with files on %v", o.Name, floor, demand, holders)
	}
	return errors.Join(err, harness.OnFloor(boxes, o))
}

func without(boxes []*harness.Box, unwanted ...*harness.Box) []*harness.Box {
	return slices.DeleteFunc(slices.Clone(boxes), func(b *harness.Box) bool { return slices.Contains(unwanted, b) })
}
