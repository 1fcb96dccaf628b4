package delivery_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	kb = 1000
	mb = 1000 * kb
)

func line(sites, boxes int) layout {
	return layout{sites: sites, boxes: boxes, diskBytes: 100 * mb, idle: 10 * time.Minute}
}

func TestAColdSiteFetchesOnceHoweverManyOfItsBoxesAsk(t *testing.T) {
	scenario(t, line(3, 4), func(r *rig) {
		clip := r.publish("b/clip", 9*mb, "a0", "a1", "b0")
		var readers sync.WaitGroup
		for _, m := range r.members.In("c") {
			for range 3 {
				readers.Go(func() { r.get(m.Box, clip.Name) })
			}
		}
		readers.Wait()
		// The ChunkHashes may come once for each of the clip's three leads.
		if got := r.fetched("c"); got < clip.Size || got > clip.Size+20*kb {
			t.Errorf("%d bytes crossed the uplink for a clip of %d", got, clip.Size)
		}
	})
}

func TestAMissTakesOneRoundTripForEachHopAndLeavesACopyAtTheLead(t *testing.T) {
	scenario(t, line(3, 3), func(r *rig) {
		lead, other := r.roles("c", "c/menu")
		menu := r.publish("c/menu", 150*kb, "a0")
		before := r.fetched("c")
		if o := r.get(other, menu.Name); o.wait != 22*time.Millisecond {
			t.Errorf("waited %v for a site 20 ms away, and a lead 2 ms away", o.wait)
		}
		time.Sleep(10 * time.Millisecond)
		if r.get(lead, menu.Name).Source != api.FromBox || r.held("c", menu) != menu.Size || r.fetched("c")-before > menu.Size+kb {
			t.Errorf("the site holds %d bytes and fetched %d", r.held("c", menu), r.fetched("c"))
		}
	})
}

func TestARangeFetchesOnlyItsChunks(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		clip := r.publish("b/clip", 5*mb, "a0")
		if o := r.try("b0", api.Query{Name: clip.Name, Span: only(3*object.ChunkBytes-10, 20)}); o.err != nil {
			t.Fatal(o.err)
		}
		if got := r.held("b", clip); got != 2*object.ChunkBytes {
			t.Errorf("holds %d bytes, want the two chunks that the range touches", got)
		}
	})
}

func TestAMissGoesToTheNearestCopyAndNotTheFloor(t *testing.T) {
	scenario(t, line(8, 2), func(r *rig) {
		menu := r.publish("b/menu", 200*kb, "a0", "a1", "b0")
		r.get("g0", menu.Name)
		time.Sleep(2 * time.Second)
		lead, _ := r.roles("h", menu.Name)
		if o := r.get(lead, menu.Name); o.Source != api.FromRemote || r.asked("h", "g") == 0 || r.asked("h", "b") > 0 {
			t.Errorf("source %s; asked the next site %d times and the floor %d", o.Source, r.asked("h", "g"), r.asked("h", "b"))
		}
	})
}

func TestAPeekSaysWhereTheBytesAreAndDrawsNoCopy(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		menu := r.publish("b/menu", 20*kb, "a0")
		lead, other := r.roles("b", menu.Name)
		peek := func(at roster.Box) api.Source { return r.try(at, api.Query{Name: menu.Name, Peek: true}).Source }
		if got := peek(other); got != api.FromRemote || r.held("b", menu) != 0 {
			t.Fatalf("before any read: source %q, %d bytes held", got, r.held("b", menu))
		}
		r.get(lead, menu.Name)
		r.held("b", menu)
		if peek(lead) != api.FromBox || peek(other) != api.FromSite {
			t.Errorf("after a read: %q at the lead and %q beside it", peek(lead), peek(other))
		}
	})
}

// These waits are in the bubble's clock, so they are exact and don't depend on the machine.
func TestAPausedLeadOrHolderCostsMilliseconds(t *testing.T) {
	scenario(t, line(4, 3), func(r *rig) {
		menu := r.publish("b/menu", 200*kb, "a0", "b0", "c0")
		lead, other := r.roles("d", menu.Name)
		r.world.Pause(lead)
		r.world.Pause("c0")
		if o := r.get(other, menu.Name); o.wait > 150*time.Millisecond {
			t.Errorf("waited %v", o.wait)
		}
	})
}

func TestRottenCopiesAreNeverServed(t *testing.T) {
	scenario(t, line(3, 1), func(r *rig) {
		clip := r.publish("b/clip", mb, "a0", "b0")
		r.get("c0", clip.Name)
		r.held("c", clip)
		time.Sleep(2 * time.Second) // a demand copy reaches the disk a moment after it is held
		if data, err := os.ReadFile(r.boxes["c0"].dir + "/demand/pack"); int64(len(data)) < clip.Size {
			t.Fatalf("only %d bytes are there to rot: %v", len(data), err)
		}
		for _, at := range []roster.Box{"b0", "c0"} {
			files, _ := filepath.Glob(r.boxes[at].dir + "/*/*")
			for _, path := range files {
				data, _ := os.ReadFile(path)
				for at := 0; at < len(data); at += object.BlockBytes {
					data[at] ^= 1
				}
				if err := os.WriteFile(path, data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
		r.get("c0", clip.Name)
		r.get("b0", clip.Name)
		if r.asked("c", "a") == 0 {
			t.Error("the one sound copy was never asked")
		}
	})
}

func TestAFlashCrowdIsNotServedByTheFloorAlone(t *testing.T) {
	scenario(t, line(8, 1), func(r *rig) {
		clip := r.publish("b/clip", 4*mb, "d0")
		var readers sync.WaitGroup
		for _, m := range r.members.Members() {
			readers.Go(func() { r.get(m.Box, clip.Name) })
		}
		readers.Wait()
		relayed := 0
		for _, from := range r.members.Sites() {
			if got := r.fetched(from); got > clip.Size*11/10 {
				t.Errorf("%s brought in %d bytes", from, got)
			}
			for _, to := range r.members.Sites() {
				if to != "d" {
					relayed += r.asked(from, to)
				}
			}
		}
		if relayed < 3*clip.Chunks() {
			t.Errorf("only %d requests of 7 x %d went to sites that were themselves receiving", relayed, clip.Chunks())
		}
	})
}

func TestABoxThatLackedACopyIsAskedAgainIfASearchFindsOneThere(t *testing.T) {
	scenario(t, line(3, 1), func(r *rig) {
		menu := r.publish("b/menu", 20*kb, "a0", "b0")
		files, _ := filepath.Glob(r.boxes["b0"].dir + "/floor/*")
		os.Remove(files[0])
		r.world.CutOneWay("c0", "a0")
		r.world.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if from == "c0" && to == "b0" && m.Kind == peer.KindHave {
				r.get("b0", menu.Name)
				r.held("b", menu)
			}
			return true
		})
		if o := r.try("c0", api.Query{Name: menu.Name}); o.err != nil {
			t.Error(o.err)
		}
	})
}
