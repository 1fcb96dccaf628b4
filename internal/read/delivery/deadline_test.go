package delivery_test

import (
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// All times here are simulated.

// withholds has a box say what it has, and never send it.
func (r *rig) withholds(box roster.Box) {
	r.world.SetFilter(func(from, _ roster.Box, m peer.Message) bool { return from != box || m.Kind != peer.KindChunkData })
}

func TestAReadFallsBackInTimeFromCopiesThatAreClaimedAndNotSent(t *testing.T) {
	for _, claimed := range []int{1, 5} {
		t.Run(fmt.Sprint(claimed, " versions"), func(t *testing.T) {
			scenario(t, line(3, 1), func(r *rig) {
				old := r.publish("b/menu", kb, "b0")
				r.withholds("c0")
				r.world.IsolateSites("a")
				for range claimed {
					r.publish("b/menu", 300*kb, "a0", "c0")
				}
				time.Sleep(10 * time.Second)
				for _, patience := range []time.Duration{0, time.Minute} {
					o := r.try("b0", api.Query{Name: old.Name, Patience: patience})
					if o.err != nil || o.Record.Version != old.Version || !o.Stale || o.wait >= version.VisibleIn {
						t.Errorf("after %v: version %d, stale %t, %v", o.wait, o.Record.Version, o.Stale, o.err)
					}
				}
			})
		})
	}
}

func TestAReadWithNothingToFallBackOnIsRefusedInTime(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		r.withholds("a0")
		menu := r.publish("b/menu", 300*kb, "a0")
		if o := r.try("b0", api.Query{Name: menu.Name}); !refusedFor(o, object.NotNow) || o.wait >= version.VisibleIn {
			t.Errorf("after %v: %v", o.wait, o.err)
		}
	})
}

func TestATransferWhoseRestIsClaimedAndNotSentIsBrokenOff(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		clip := r.publish("b/clip", 8*mb, "a0")
		r.try("b0", api.Query{Name: clip.Name, Span: only(0, 300*kb)})
		r.withholds("a0")
		began := time.Now()
		if o := r.try("b0", api.Query{Name: clip.Name}); o.err == nil || time.Since(began) > 4*version.VisibleIn {
			t.Errorf("after %v: %v", time.Since(began), o.err)
		}
	})
}

// Nothing is cut. The nearest holder is alive, and two honest ones are 30 and 40 ms away.
func TestANearHolderThatSendsNothingIsPassedOver(t *testing.T) {
	scenario(t, line(5, 3), func(r *rig) {
		r.withholds("b0")
		for i := range 12 {
			clip := r.publish(object.Name(fmt.Sprint("b/clip", i)), 600*kb, "b0", "d0", "e0")
			var reads sync.WaitGroup
			for _, box := range []roster.Box{"a0", "a1", "a2"} {
				reads.Go(func() {
					began := time.Now()
					r.get(box, clip.Name)
					if took := time.Since(began); took > 2*time.Second {
						t.Errorf("%s took %v at %s", clip.Name, took, box)
					}
				})
			}
			reads.Wait()
		}
	})
}

// Nothing is cut. The lead gives the box all that it asks for, but for one version.
func TestALeadThatSendsOtherChunksCannotKeepAStartBack(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		lead, reader := r.roles("a", "b/menu")
		r.publish("b/menu", kb, reader)
		newest := r.publish("b/menu", kb, "b0", "c0")
		var others []object.Record
		for i := range 100 {
			others = append(others, r.publish(object.Name(fmt.Sprint("b/image", i)), kb, lead))
		}
		time.Sleep(time.Hour)
		r.world.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			return from != lead || m.Kind != peer.KindChunkData || object.Version(binary.BigEndian.Uint64(m.Tag[:])) != newest.Version
		})
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() {
			for _, other := range others {
				r.get(reader, other.Name)
				time.Sleep(100 * time.Millisecond)
			}
		})
		o := r.try(reader, api.Query{Name: newest.Name})
		if o.err != nil || o.Record.Version != newest.Version {
			t.Errorf("after %v: version %d, %v", o.wait, o.Record.Version, o.err)
		}
	})
}
