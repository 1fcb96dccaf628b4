package delivery_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// hearsEveryone is a box's view while other sites' traffic keeps coming, whatever becomes of its own.
type hearsEveryone struct{ peer.Network }

func (n hearsEveryone) Link(box roster.Box) peer.Link {
	if roster.Site(box[:1]) == n.Self().Site {
		return n.Network.Link(box)
	}
	return peer.Link{Warm: true, Heard: time.Now()}
}

// Sites a, b and g hear the rest, and are not heard. Times are simulated.
func TestBehindAOneWayCutTheNewestVersionInReachIsServed(t *testing.T) {
	for name, holder := range map[string]roster.Box{"on the box": "a0", "in the next site": "b0", "beyond its other holders": "g0"} {
		t.Run(name, func(t *testing.T) {
			l := line(7, 1)
			l.wrap = func(net peer.Network) peer.Network { return hearsEveryone{net} }
			scenario(t, l, func(r *rig) {
				r.publish("b/menu", kb, "a0", "c0", "d0")
				owed := r.publish("b/menu", kb, holder, "e0", "f0")
				r.publish("b/menu", kb, "c0", "d0", "e0")
				time.Sleep(time.Hour)
				isMute := func(box roster.Box) bool { return box < "c" || box >= "g" }
				r.world.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return !isMute(from) || isMute(to) })
				var readers sync.WaitGroup
				for range 20 {
					readers.Go(func() {
						// Like the S3 door's, this keeps state with no lock.
						sizes := map[object.Version]int64{}
						span := func(rec object.Record) object.Span {
							sizes[rec.Version] = rec.Size
							return object.Span{Length: rec.Size}
						}
						o := r.try("a0", api.Query{Name: owed.Name, Span: span})
						if o.err != nil || o.Record.Version != owed.Version || !o.Stale || o.wait >= version.VisibleIn {
							t.Errorf("after %v: version %d, stale %t, %v", o.wait, o.Record.Version, o.Stale, o.err)
						}
					})
					time.Sleep(500 * time.Millisecond)
				}
				readers.Wait()
			})
		})
	}
}

// A search goes by the site's leads and relays first, and half of them have just stopped.
func TestACutThatComesWithStoppedSiteMatesStillLeavesTimeForAnOlderVersion(t *testing.T) {
	l := line(6, 4)
	l.wrap = func(net peer.Network) peer.Network { return hearsEveryone{net} }
	scenario(t, l, func(r *rig) {
		var owed []object.Record
		for i := range 12 {
			name := object.Name(fmt.Sprint("b/menu", i))
			owed = append(owed, r.publish(name, kb, "b3", "e0", "f0"))
			r.publish(name, kb, "c0", "d0", "e0")
		}
		time.Sleep(time.Hour)
		r.world.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from >= "c" || to < "c" && to > "a1" })
		var readers sync.WaitGroup
		for _, rec := range owed {
			readers.Go(func() {
				if o := r.try("a3", api.Query{Name: rec.Name}); o.err != nil || o.Record.Version != rec.Version || o.wait >= version.VisibleIn {
					t.Errorf("after %v: version %d, %v", o.wait, o.Record.Version, o.err)
				}
			})
			time.Sleep(500 * time.Millisecond)
		}
		readers.Wait()
	})
}

// hearsSomeLate is hearsEveryone, but each of some boxes has ignored a question, and is heard again only from its own time on.
type hearsSomeLate struct {
	hearsEveryone
	from map[roster.Box]time.Time
}

func (n hearsSomeLate) Link(box roster.Box) peer.Link {
	if time.Now().Before(n.from[box]) {
		return peer.Link{Suspect: true, Ignored: time.Now()}
	}
	return n.hearsEveryone.Link(box)
}

func TestHoldersThatAreHeardAgainInTurnDoNotUseUpARead(t *testing.T) {
	l := line(5, 1)
	l.wrap = func(net peer.Network) peer.Network {
		cut := time.Now().Add(time.Hour)
		from := map[roster.Box]time.Time{"d0": cut.Add(4500 * time.Millisecond), "e0": cut.Add(7 * time.Second)}
		return hearsSomeLate{hearsEveryone{net}, from}
	}
	scenario(t, l, func(r *rig) {
		owed := r.publish("b/menu", kb, "b0")
		r.publish("b/menu", kb, "c0", "d0", "e0")
		time.Sleep(time.Hour)
		r.world.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from >= "c" || to < "c" })
		if o := r.try("a0", api.Query{Name: owed.Name}); o.err != nil {
			t.Errorf("after %v: %v", o.wait, o.err)
		}
	})
}

// A few late answers lengthen the time that the open questions have. The transport soon forgets them, and the questions don't.
func TestAReadOutlastsASearchThatLateAnswersHaveLengthened(t *testing.T) {
	l := line(5, 1)
	l.wrap = func(net peer.Network) peer.Network { return hearsEveryone{net} }
	detectors := map[roster.Box]*liveness.Detector{}
	l.liveness = func(box roster.Box) *liveness.Detector {
		detectors[box] = new(liveness.Detector)
		return detectors[box]
	}
	scenario(t, l, func(r *rig) {
		owed := r.publish("b/menu", kb, "b0")
		r.publish("b/menu", kb, "c0", "d0", "e0")
		time.Sleep(time.Hour)
		r.world.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from >= "c" || to < "c" })
		time.AfterFunc(3*time.Second, func() {
			for range 8 {
				detectors["a0"].Answered(liveness.Path{Far: true}, 700*time.Millisecond)
			}
		})
		if o := r.try("a0", api.Query{Name: owed.Name}); o.err != nil || o.Record.Version != owed.Version {
			t.Errorf("after %v: version %d, %v", o.wait, o.Record.Version, o.err)
		}
	})
}

// The holders of the compressed bytes are heard, and there is no sign of a cut, so the fetch takes all of the read's time.
func TestAReadWhoseTimeIsUpTakesTheSameVersionInAnotherEncoding(t *testing.T) {
	l := line(3, 1)
	l.wrap = func(net peer.Network) peer.Network { return hearsEveryone{net} }
	scenario(t, l, func(r *rig) {
		zipped := r.publish("b/times.gz", kb, "b0", "c0")
		text := r.publishBytes("b/times", []byte("plain"), object.Encoded{Gzip: zipped.Version}, "a0")
		time.Sleep(time.Hour)
		lastAnswer := time.Now().Add(version.ScoutAfter - time.Millisecond)
		r.world.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			return from != "a0" || m.Kind == peer.KindHave && time.Now().Before(lastAnswer)
		})
		if o := r.try("a0", api.Query{Name: text.Name, Encoding: object.Gzip}); o.err != nil || o.wait >= version.VisibleIn {
			t.Errorf("after %v: %v", o.wait, o.err)
		}
	})
}

// cutDuringALateFetch reads a name whose holders answer questions and send no bytes, until a one-way cut comes. The version before is on this side.
func cutDuringALateFetch(t *testing.T, cutAfter time.Duration) (o outcome) {
	l := line(5, 1)
	l.wrap = func(net peer.Network) peer.Network { return hearsEveryone{net} }
	scenario(t, l, func(r *rig) {
		owed := r.publish("b/menu", kb, "b0")
		r.publish("b/menu", kb, "c0", "d0", "e0")
		time.Sleep(time.Hour)
		cut := time.Now().Add(cutAfter)
		r.world.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			return from >= "c" || to < "c" || m.Kind == peer.KindHave && time.Now().Before(cut)
		})
		o = r.try("a0", api.Query{Name: owed.Name})
	})
	return o
}

func TestACutThatComesAfterALateReadsFirstSearchLeavesTimeForAnOlderVersion(t *testing.T) {
	for _, cutAfter := range []time.Duration{version.ScoutAfter + 500*time.Millisecond, 4 * time.Second, 5 * time.Second} {
		t.Run(cutAfter.String(), func(t *testing.T) {
			o := cutDuringALateFetch(t, cutAfter)
			if o.err != nil || !o.Stale || o.wait >= version.VisibleIn {
				t.Errorf("after %v: stale %t, %v", o.wait, o.Stale, o.err)
			}
		})
	}
}

func TestACutThatComesAfterALateReadsLastSearchLeavesTimeForAnOlderVersion(t *testing.T) {
	for _, cutAfter := range []time.Duration{6 * time.Second, 7 * time.Second, 8500 * time.Millisecond} {
		t.Run(cutAfter.String(), func(t *testing.T) {
			o := cutDuringALateFetch(t, cutAfter)
			if o.err != nil || !o.Stale || o.wait >= cutAfter+version.VisibleIn {
				t.Errorf("after %v: stale %t, %v", o.wait, o.Stale, o.err)
			}
		})
	}
}

func TestAReadThatMeetsAOneWayCutInItsLastSecondsEndsWithinTen(t *testing.T) {
	const longest = 14 * time.Second
	o := cutDuringALateFetch(t, 8500*time.Millisecond)
	if o.err != nil || !o.Stale || o.wait > longest {
		t.Fatalf("after %v: stale %t, %v", o.wait, o.Stale, o.err)
	}
	knownbug.Expect(t, "late-one-way-cut-holds-a-read", tooLong(o.wait))
}
