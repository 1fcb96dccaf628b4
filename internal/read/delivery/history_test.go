package delivery_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read"
	"harborline.example/tidewater/internal/read/version"
)

// A versionCounter counts the older versions that reads look up.
type versionCounter struct {
	read.Catalog
	lookups atomic.Int64
}

func (c *versionCounter) At(name object.Name, v object.Version) (object.Record, bool) {
	c.lookups.Add(1)
	return c.Catalog.At(name, v)
}

const feedVersions = 300

// cutOffFromAFeed has site c lose every copy of a long feed: the first is in site a, and the rest in b.
func cutOffFromAFeed(r *rig) (first object.Record) {
	first = r.publish("b/feed", kb, "a0")
	for range feedVersions {
		r.publish("b/feed", kb, "b0")
	}
	time.Sleep(time.Hour)
	r.world.IsolateSites("c")
	for range 3 {
		if o := r.try("c0", api.Query{Name: first.Name}); !refusedFor(o, object.NotNow) {
			r.t.Fatalf("in the cut it got version %d, %v", o.Record.Version, o.err)
		}
	}
	return first
}

func TestReadsInACutDoNotEachWalkALongHistory(t *testing.T) {
	const reads = 50
	scenario(t, line(3, 2), func(r *rig) {
		reader := r.boxes["c0"].Reader
		counter := &versionCounter{Catalog: reader.Catalog}
		reader.Catalog = counter
		name := cutOffFromAFeed(r).Name
		before := counter.lookups.Load()
		for range reads {
			r.try("c0", api.Query{Name: name})
		}
		if each := (counter.lookups.Load() - before) / reads; each > feedVersions/4 {
			t.Errorf("each read looked up %d versions", each)
		}
	})
}

func TestAnOldVersionThatComesIntoReachAfterAVainSearchIsServedInTime(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		first := cutOffFromAFeed(r)
		r.world.Heal()
		r.world.IsolateSites("b")
		for healed := time.Now(); time.Since(healed) < version.VisibleIn; time.Sleep(100 * time.Millisecond) {
			r.try("c0", api.Query{Name: first.Name})
		}
		if o := r.try("c0", api.Query{Name: first.Name}); o.Record.Version != first.Version || !o.Stale {
			t.Errorf("it got version %d, %v", o.Record.Version, o.err)
		}
	})
}

func TestAVainSearchWithinOneClientsBoundsHidesNoOlderVersionFromAnother(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		first := r.publish("b/feed", kb, "c1")
		for range feedVersions {
			r.publish("b/feed", kb, "b0")
		}
		time.Sleep(time.Hour)
		r.world.IsolateSites("c")
		for range 3 {
			r.try("c0", api.Query{Name: first.Name, MinVersion: first.Version + 1})
		}
		if o := r.try("c0", api.Query{Name: first.Name}); o.Record.Version != first.Version {
			t.Errorf("it got version %d, %v", o.Record.Version, o.err)
		}
	})
}
