package delivery_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// TCP sends a dial's lost packet again after 1 s, and a connection that loses three in a row is silent for about 2 s. Times are simulated.
func TestAFewLostPacketsAreNoReasonToServeAnOldVersion(t *testing.T) {
	scenario(t, line(4, 1), func(r *rig) {
		r.publish("b/menu", kb, "d0")
		newest := r.publish("b/menu", kb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		r.world.IsolateSites("a", "b")
		r.world.Pause("c0")
		time.AfterFunc(2*time.Second, func() { r.world.Resume("c0") })
		if o := r.try("d0", api.Query{Name: newest.Name}); o.Record.Version != newest.Version {
			t.Errorf("got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
	})
}

func TestANeighboursDemandCopyIsFoundInACutThoughTheNewsOfItWasLost(t *testing.T) {
	scenario(t, line(4, 3), func(r *rig) {
		r.world.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindGossip })
		r.publish("b/map", mb, "a0", "b0", "d0")
		due := r.publish("b/map", mb, "a0", "a1", "b0")
		r.get("c0", due.Name)
		time.Sleep(time.Second)
		r.world.IsolateSites("a", "b")
		r.publish("b/map", mb, "a0", "a1", "b0")
		time.Sleep(10 * time.Second)
		for _, q := range []api.Query{{Name: due.Name, Span: only(900*kb, 100)}, {Name: due.Name}} {
			if o := r.try("d0", q); o.err != nil || o.Record.Version != due.Version {
				t.Errorf("got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
			}
		}
	})
}
