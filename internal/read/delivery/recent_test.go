package delivery_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// readOnceFromASiteMate gives a box that has read a small object, and has it only in memory.
func (r *rig) readOnceFromASiteMate(rec object.Record) roster.Box {
	r.t.Helper()
	_, other := r.roles("c", rec.Name)
	r.get(other, rec.Name)
	synctest.Wait()
	if copies := r.boxes[other].Fetcher.Cache; !copies.Has(rec, 0) || copies.Held(rec.PieceOf(0)) != 0 {
		r.t.Fatal("the object is not in memory alone")
	}
	return other
}

func TestASmallObjectIsReadAgainFromMemoryAndStillEarnsADemandCopy(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		icon := r.publish("b/icon", 5*kb, "a0")
		other := r.readOnceFromASiteMate(icon)
		for range 20 {
			if got := r.get(other, icon.Name); got.Source != api.FromBox {
				t.Fatalf("it came from %s", got.Source)
			}
		}
		if r.boxes[other].Fetcher.Cache.Held(icon.PieceOf(0)) == 0 {
			t.Error("a restart would lose an object that is read so often")
		}
	})
}

func TestASmallObjectInMemoryIsWrittenOnceItIsExpected(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		icon := r.publish("b/icon", 5*kb, "a0")
		b := r.boxes[r.readOnceFromASiteMate(icon)]
		b.Engine.Lease(icon, 0)
		if b.Fetcher.Cache.Lasting(icon.PieceOf(0)) == 0 {
			t.Error("it has no copy, and a fill would take it to have one")
		}
	})
}

func TestAnErasedObjectLeavesMemory(t *testing.T) {
	for how, tell := range map[string]func(*box, object.Record){
		"told":   func(b *box, rec object.Record) { b.Engine.Erased(rec) },
		"untold": func(b *box, _ object.Record) { b.Engine.MayHaveMissedErasures() },
	} {
		t.Run(how, func(t *testing.T) {
			scenario(t, line(3, 2), func(r *rig) {
				icon := r.publish("b/icon", 5*kb, "a0")
				b := r.boxes[r.readOnceFromASiteMate(icon)]
				r.release(icon.Version)
				tell(b, icon)
				time.Sleep(time.Second)
				if held := b.Fetcher.Cache.MemoryBytes(); held != 0 {
					t.Errorf("memory has %d bytes", held)
				}
			})
		})
	}
}

func TestASmallObjectInMemoryBecomesTheSitesCopyOnceItsLeadIsGone(t *testing.T) {
	scenario(t, line(3, 3), func(r *rig) {
		icon := r.publish("b/icon", 5*kb, "a0")
		lead, next := r.roles("c", icon.Name)
		other := slices.DeleteFunc([]roster.Box{"c0", "c1", "c2"}, func(b roster.Box) bool { return b == lead || b == next })[0]
		r.get(other, icon.Name)
		r.world.Kill(lead)
		b := r.boxes[other]
		b.Fetcher.Net.Probe(lead)
		time.Sleep(5 * time.Second)
		r.get(other, icon.Name)
		if !b.Fetcher.Keeps(&icon) {
			t.Error("the site has no copy")
		}
	})
}
