package delivery_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// questioned lists the boxes that are asked what they have, while something is done.
func (r *rig) questioned(do func()) (boxes []roster.Box) {
	var mu sync.Mutex
	r.world.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		mu.Lock()
		defer mu.Unlock()
		if m.Kind == peer.KindHave {
			boxes = append(boxes, to)
		}
		return r.observe(from, to, m)
	})
	do()
	time.Sleep(time.Second)
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(boxes)
}

func TestAMissThatIsAllStartAsksNobodyWhatTheyHave(t *testing.T) {
	scenario(t, line(5, 1), func(r *rig) {
		photo := r.publish("b/photo", 200*kb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		var o outcome
		if asked := r.questioned(func() { o = r.get("e0", photo.Name) }); len(asked) > 0 || o.wait > 30*time.Millisecond {
			t.Errorf("it asked %v, and took %v", asked, o.wait)
		}
	})
}

func TestALongMissMakesSureOfOnlyTheNearestHolder(t *testing.T) {
	scenario(t, line(5, 1), func(r *rig) {
		clip := r.publish("b/clip", 2*mb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		if asked := r.questioned(func() { r.get("e0", clip.Name) }); !slices.Equal(asked, []roster.Box{"c0"}) {
			t.Errorf("it asked %v", asked)
		}
	})
}

func TestALongReadWhoseNearestHolderHasStoppedSoonMakesSureOfAnother(t *testing.T) {
	scenario(t, line(5, 1), func(r *rig) {
		clip := r.publish("b/clip", 2*mb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		r.try("e0", api.Query{Name: clip.Name, Span: only(0, 100*kb)})
		time.Sleep(time.Minute)
		r.world.Pause("c0")
		if o := r.get("e0", clip.Name); o.wait > 150*time.Millisecond {
			t.Errorf("it took %v to begin", o.wait)
		}
		r.world.Resume("c0")
	})
}

func TestABoxWithOneChunkOfAShortReadSendsNothingIfTheRestIsCutOff(t *testing.T) {
	scenario(t, line(5, 1), func(r *rig) {
		photo := r.publish("b/photo", 200*kb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		r.try("e0", api.Query{Name: photo.Name, Span: only(0, kb)})
		r.world.IsolateSites("a", "b", "c")
		time.Sleep(10 * time.Second)
		if o := r.try("e0", api.Query{Name: photo.Name}); !refusedFor(o, object.NotNow) || o.First != nil {
			t.Errorf("it sent %d bytes, and then: %v", len(o.First), o.err)
		}
	})
}
