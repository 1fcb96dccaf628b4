package delivery_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A localRegistrar is custody on a box that knows where a copy went.
type localRegistrar struct {
	*rig
	knows roster.Box
}

func (c localRegistrar) Holders(object.Version) []roster.Box { return []roster.Box{c.knows} }

// hide publishes a version whose record names a holder in site m, but whose one copy has moved into
// site z, to a box that is no local registrar. Neither a nor z has any of its registrars.
func (r *rig) hide() object.Record {
	localRegistrars := custody.Boxes(custody.LocalRegistrars(r.members, "z"))
	holder := slices.DeleteFunc(custody.Boxes(r.members.In("z")), func(box roster.Box) bool { return slices.Contains(localRegistrars, box) })[0]
	for {
		rec := r.publish("b/menu", 20*kb, holder)
		r.mu.Lock()
		r.records[rec.Version-1].Holders = []roster.Box{"m0"}
		r.mu.Unlock()
		if !slices.ContainsFunc(custody.Registrars(r.members, rec.Version), func(m roster.Member) bool { return m.Site == "a" || m.Site == "z" }) {
			r.boxes[localRegistrars[1]].Locator.Custody = localRegistrar{r, holder}
			r.world.Pause(localRegistrars[0])
			return rec
		}
	}
}

// Sites a and z are cut off together, and a hundred boxes are nearer to a than z is.
func TestACopyThatMovedFarAwayIsFoundBehindACut(t *testing.T) {
	scenario(t, line(26, 4), func(r *rig) {
		rec := r.hide()
		r.world.IsolateSites("a", "z")
		if o := r.try("a0", api.Query{Name: rec.Name, Version: rec.Version}); o.err != nil {
			t.Error(o.err)
		}
	})
}

func TestASearchInVainDoesNotAskEveryBox(t *testing.T) {
	scenario(t, line(26, 10), func(r *rig) {
		rec := r.publish("b/menu", 20*kb, "m0")
		r.world.IsolateSites("m")
		var asked atomic.Int64
		r.world.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindHave {
				asked.Add(1)
			}
			return true
		})
		lead, _ := r.roles("a", rec.Name)
		if o := r.try(lead, api.Query{Name: rec.Name}); o.err == nil || asked.Load() > 64+2*20 {
			t.Errorf("%d of 260 boxes were asked, and the read gave %v", asked.Load(), o.err)
		}
	})
}

// A thriftyNet has no room to dial on a guess, and a warm way only to site z. It counts the guesses that it takes there.
type thriftyNet struct {
	peer.Network
	carried *atomic.Int64
}

func (n thriftyNet) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if peer.IsGuess(ctx) {
		if to[0] != 'z' {
			return peer.Reply{}, peer.ErrNotTried
		}
		n.carried.Add(1)
	}
	return n.Network.Call(ctx, to, m)
}

func fewConnections(l layout, carried *atomic.Int64) layout {
	l.wrap = func(net peer.Network) peer.Network { return thriftyNet{net, carried} }
	return l
}

func TestASearchThatCannotDialFindsACopyByAWarmWayAndBlamesNobody(t *testing.T) {
	scenario(t, fewConnections(line(26, 4), new(atomic.Int64)), func(r *rig) {
		moved, known := r.hide(), r.publish("b/map", 20*kb, "b0")
		r.world.IsolateSites("m")
		for _, rec := range []object.Record{moved, known} {
			if _, err := r.boxes["a0"].Locator.Find(r.t.Context(), rec, object.Span{Length: 1}); err != nil {
				t.Errorf("%s was not found", rec.Name)
			}
		}
	})
}

func TestSearchesThatCannotDialAreNoMoreFrequentForEndingSooner(t *testing.T) {
	carried := new(atomic.Int64)
	scenario(t, fewConnections(line(26, 1), carried), func(r *rig) {
		r.world.IsolateSites("m")
		var reads sync.WaitGroup
		began := time.Now()
		for i := range 200 {
			rec := r.publish(object.Name(fmt.Sprint("b/", i)), 1, "m0")
			reads.Go(func() { r.try("y0", api.Query{Name: rec.Name}) })
		}
		reads.Wait()
		if n, took := carried.Load(), time.Since(began); n == 0 || float64(n) > 16*took.Seconds() {
			t.Errorf("a box in reach was asked %d times in %v", n, took)
		}
	})
}
