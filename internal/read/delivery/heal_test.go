package delivery_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A lateLedger is stuck at the first version until it has caught up, and has lost its lease.
type lateLedger struct {
	delivery.Catalog
	advertised atomic.Uint64
	awake      atomic.Int64
	opinion    atomic.Int64
	caughtUp   chan struct{}
}

func (l *lateLedger) Fresh(context.Context) bool {
	select {
	case <-l.caughtUp:
		return true
	default:
		return false
	}
}

func (l *lateLedger) Advertised() object.Version { return object.Version(l.advertised.Load()) }

// Excerpt is from beyond a recovery, so it only says whether anything has changed.
func (l *lateLedger) Excerpt(topic object.Topic, urgency object.Urgency) *object.Excerpt {
	opinion := version.Opinion(l.opinion.Load())
	if opinion == version.NoOpinion || urgency == object.AskNever {
		return nil
	}
	return &object.Excerpt{Topic: topic, IsUnchanged: opinion == version.Unchanged, Until: time.Now().Add(time.Second)}
}

func (l *lateLedger) Awake() time.Duration { return time.Duration(l.awake.Load()) }

func (l *lateLedger) Position() object.Version {
	if l.Fresh(context.Background()) {
		return l.Catalog.Position()
	}
	return 1
}

func (l *lateLedger) Newest(object.Name) (object.Record, bool) { return l.Lookup(l.Position()) }

func (l *lateLedger) Await(ctx context.Context, _ object.Version) error {
	select {
	case <-l.caughtUp:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// One box among 4,000 served such a version, 10 s after a cut had healed, while its site-mates had the new one.
func TestABoxThatHasHeardThatItIsBehindServesNoOldVersion(t *testing.T) {
	l := line(3, 2)
	late := new(lateLedger)
	l.ledger = func(box roster.Box, whole delivery.Catalog) delivery.Catalog {
		if box != "c0" {
			return whole
		}
		late.Catalog = whole
		late.caughtUp = make(chan struct{})
		return late
	}
	scenario(t, l, func(r *rig) {
		old := r.publish("b/map", kb, "a0", "b0", "c0")
		newest := r.publish("b/map", kb, "a0", "b0", "b1")
		if o := r.get("c0", "b/map"); o.Record.Version != old.Version || !o.Stale {
			t.Errorf("with no word from anyone, it served version %d (stale %v)", o.Record.Version, o.Stale)
		}
		late.advertised.Store(uint64(newest.Version))
		if o := r.get("c0", "b/map"); o.Record.Version != old.Version || !o.Stale || o.wait == 0 {
			t.Errorf("just started, and stuck, it served version %d after %v (stale %v)", o.Record.Version, o.wait, o.Stale)
		}
		late.awake.Store(int64(9 * time.Second))
		if o := r.try("c0", api.Query{Name: "b/map"}); !refusedFor(o, object.NotNow) || o.wait < version.VisibleIn-time.Second || o.wait >= version.VisibleIn {
			t.Errorf("with neither entries nor an opinion to be had, it answered with version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
		time.AfterFunc(5*time.Second, func() { late.advertised.Store(0) })
		if o := r.get("c0", "b/map"); o.Record.Version != old.Version || !o.Stale || o.wait >= version.VisibleIn {
			t.Errorf("cut off again, it served version %d after %v (stale %v)", o.Record.Version, o.wait, o.Stale)
		}
		late.advertised.Store(uint64(newest.Version))
		late.opinion.Store(int64(version.Unchanged))
		if o := r.get("c0", "b/map"); o.Record.Version != old.Version || o.wait > 0 {
			t.Errorf("told that the name had not changed, it served version %d after %v", o.Record.Version, o.wait)
		}
		late.opinion.Store(int64(version.Changed))
		if o := r.try("c0", api.Query{Name: "b/map"}); o.err == nil || object.AsRefusal(o.err).Reason != object.NotNow {
			t.Errorf("knowing that it was behind, it answered with version %d (%v)", o.Record.Version, o.err)
		}
		if o := r.try("c0", api.Query{Name: "b/map", Version: old.Version}); !refusedFor(o, object.NotNow) {
			t.Errorf("knowing that it was behind, it answered a read by number (%v)", o.err)
		}
		time.AfterFunc(300*time.Millisecond, func() { close(late.caughtUp) })
		if o := r.get("c0", "b/map"); o.Record.Version != newest.Version || o.Stale {
			t.Errorf("a read that waited for it to catch up got version %d (stale %v)", o.Record.Version, o.Stale)
		}
	})
}

// A pageIsNews ledger is told that one name has changed, and no other.
type pageIsNews struct{ *lateLedger }

func (pageIsNews) Excerpt(topic object.Topic, _ object.Urgency) *object.Excerpt {
	return &object.Excerpt{Topic: topic, IsUnchanged: !slices.Contains(topic.Names(), "b/new-page"), Until: time.Now().Add(time.Second)}
}

func TestABoxThatIsBehindGivesNoFallbackForANameThatItIsToldHasChanged(t *testing.T) {
	l := line(1, 1)
	late := new(lateLedger)
	l.ledger = func(_ roster.Box, whole delivery.Catalog) delivery.Catalog {
		late.Catalog = whole
		return pageIsNews{late}
	}
	scenario(t, l, func(r *rig) {
		index := r.publish("b/index.html", kb, "a0")
		page := r.publish("b/new-page", kb, "a0")
		late.advertised.Store(uint64(page.Version))
		late.awake.Store(int64(time.Hour))
		if o := r.try("a0", api.Query{Name: index.Name, StandsFor: []object.Name{"b/route"}}); o.err != nil || o.wait > 0 {
			t.Errorf("a route took %v: %v", o.wait, o.err)
		}
		if o := r.try("a0", api.Query{Name: index.Name, StandsFor: []object.Name{page.Name}}); !refusedFor(o, object.NotNow) {
			t.Errorf("the new page was answered with version %d (%v)", o.Record.Version, o.err)
		}
	})
}

// A neverProbing network never probes site c's suspects, as a large one doesn't, and as a busy one can't.
type neverProbing struct {
	peer.Network
	heard *sync.Map
}

func (n neverProbing) Link(box roster.Box) peer.Link {
	if n.Self().Site != "c" || box[0] == 'c' {
		return n.Network.Link(box)
	} else if at, ok := n.heard.Load(box); ok {
		return peer.Link{Warm: true, Heard: at.(time.Time)}
	}
	return peer.Link{Suspect: true, Ignored: n.Network.Link(box).Ignored}
}

func (n neverProbing) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	reply, err := n.Network.Call(ctx, to, m)
	if err == nil && n.Self().Site == "c" && m.Kind == peer.KindHave {
		n.heard.Store(to, time.Now())
	}
	return reply, err
}

// A movedOn ledger has heard that every floor has moved to a1 and b1.
type movedOn struct{ delivery.Catalog }

func (movedOn) FloorHolders(object.Record) []roster.Box { return []roster.Box{"a1", "b1"} }

// behindACut plays with site c cut off, and holding the first version of b/map.
func behindACut(t *testing.T, play func(*rig)) {
	l := line(3, 2)
	heard := new(sync.Map)
	l.ledger = func(box roster.Box, whole delivery.Catalog) delivery.Catalog {
		if box == "a0" {
			return movedOn{whole}
		}
		return whole
	}
	l.wrap = func(net peer.Network) peer.Network { return neverProbing{net, heard} }
	scenario(t, l, func(r *rig) {
		r.publish("b/map", kb, "a0", "b0", "c0")
		r.world.IsolateSites("c")
		play(r)
	})
}

func TestSilenceFromBeforeAHealIsNoGroundForAnOldVersionOrARefusal(t *testing.T) {
	for name, publish := range map[string]func(*rig) object.Record{
		"a new version": func(r *rig) object.Record { return r.publish("b/map", kb, "a0", "b0") },
		"a new name":    func(r *rig) object.Record { return r.publish("b/menu", kb, "a0", "b0") },
		"a floor that has moved": func(r *rig) object.Record {
			rec := r.publish("b/map", kb, "a1", "b1")
			r.name(rec, "a0", "b0")
			return rec
		},
	} {
		t.Run(name, func(t *testing.T) {
			behindACut(t, func(r *rig) {
				newest := publish(r)
				for range 3 {
					if o := r.try("c0", api.Query{Name: newest.Name}); o.Record.Version == newest.Version && o.err == nil {
						t.Fatal("it crossed the cut")
					}
				}
				r.world.Heal()
				time.Sleep(6 * time.Second)
				if o := r.get("c0", newest.Name); o.Record.Version != newest.Version {
					t.Errorf("it served version %d without asking the holders again", o.Record.Version)
				}
			})
		})
	}
}

// A hunt on a busy box can outlast a heal by far, and new reads join it.
func TestAReadThatJoinsAHuntFromBeforeAHealGetsTheNewVersion(t *testing.T) {
	l := line(3, 1)
	stuck := new(atomic.Bool)
	l.wrap = func(net peer.Network) peer.Network { return slowToGiveUp{net, stuck} }
	scenario(t, l, func(r *rig) {
		r.publish("b/map", kb, "a0", "b0", "c0")
		newest := r.publish("b/map", kb, "a0")
		r.world.IsolateSites("c")
		go r.try("c0", api.Query{Name: "b/map"})
		time.Sleep(5 * time.Second)
		r.world.Heal()
		time.Sleep(10 * time.Second)
		if o := r.get("c0", "b/map"); o.Record.Version != newest.Version {
			t.Errorf("it served version %d", o.Record.Version)
		}
	})
}

// slowToGiveUp takes 16 s to notice that the first question to b0, which only a search asks, was lost.
type slowToGiveUp struct {
	peer.Network
	stuck *atomic.Bool
}

func (n slowToGiveUp) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	reply, err := n.Network.Call(ctx, to, m)
	if err != nil && to == "b0" && m.Kind == peer.KindHave && !n.stuck.Swap(true) {
		time.Sleep(16 * time.Second)
	}
	return reply, err
}

func TestSteadyReadersBehindACutDoNotWaitForTheHoldersToBeAskedAgain(t *testing.T) {
	behindACut(t, func(r *rig) {
		r.publish("b/map", kb, "a0", "b0")
		r.get("c0", "b/map")
		for range 60 {
			if o := r.get("c0", "b/map"); o.wait > 800*time.Millisecond { // of simulated time
				t.Fatalf("a read waited %v for the version that is on its box", o.wait)
			}
			time.Sleep(time.Second)
		}
	})
}
