package delivery_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/delivery"
	"tidewater/internal/door"
	"tidewater/internal/object"
	"tidewater/internal/peer"
	"tidewater/internal/roster"
)

// A lateLedger is stuck at the first version until it has caught up, and has lost its lease.
type lateLedger struct {
	delivery.Catalog
	rumoured atomic.Uint64
	caughtUp chan struct{}
}

func (l *lateLedger) Fresh(context.Context) bool {
	select {
	case <-l.caughtUp:
		return true
	default:
		return false
	}
}

func (l *lateLedger) Rumoured() object.Version { return object.Version(l.rumoured.Load()) }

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
	l, late := line(3, 2), new(lateLedger)
	l.ledger = func(box roster.Box, whole delivery.Catalog) delivery.Catalog {
		if box != "c0" {
			return whole
		}
		late.Catalog, late.caughtUp = whole, make(chan struct{})
		return late
	}
	scenario(t, l, func(r *rig) {
		old := r.publish("b/map", kb, "a0", "b0", "c0")
		newest := r.publish("b/map", kb, "a0", "b0", "b1")
		if o := r.get("c0", "b/map"); o.Record.Version != old.Version || !o.Stale {
			t.Errorf("with no word from anyone, it served version %d (stale %v)", o.Record.Version, o.Stale)
		}
		late.rumoured.Store(uint64(newest.Version))
		if o := r.try("c0", door.Query{Name: "b/map"}); o.err == nil || object.AsRefusal(o.err).Reason != object.NotNow {
			t.Errorf("knowing that it was behind, it answered with version %d (%v)", o.Record.Version, o.err)
		}
		time.AfterFunc(300*time.Millisecond, func() { close(late.caughtUp) })
		if o := r.get("c0", "b/map"); o.Record.Version != newest.Version || o.Stale {
			t.Errorf("a read that waited for it to catch up got version %d (stale %v)", o.Record.Version, o.Stale)
		}
	})
}

// A grudging network never probes a suspect, as a large one doesn't, and as a busy one can't.
type grudging struct {
	peer.Network
	heard *atomic.Pointer[time.Time]
}

func (n grudging) Link(box roster.Box) peer.Link {
	if n.Self().Site != "c" || box[0] == 'c' {
		return n.Network.Link(box)
	} else if at := n.heard.Load(); at != nil {
		return peer.Link{Warm: true, Heard: *at}
	}
	return peer.Link{Suspect: true}
}

func (n grudging) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	reply, err := n.Network.Call(ctx, to, m)
	if now := time.Now(); err == nil && n.Self().Site == "c" && to[0] != 'c' && m.Kind == peer.KindHave {
		n.heard.Store(&now)
	}
	return reply, err
}

func TestSilenceFromBeforeAHealIsNoGroundForAnOldVersion(t *testing.T) {
	l, heard := line(3, 1), new(atomic.Pointer[time.Time])
	l.wrap = func(net peer.Network) peer.Network { return grudging{net, heard} }
	scenario(t, l, func(r *rig) {
		old := r.publish("b/map", kb, "a0", "b0", "c0")
		r.world.IsolateSites("c")
		newest := r.publish("b/map", kb, "a0", "b0")
		for range 3 {
			if o := r.get("c0", "b/map"); o.Record.Version != old.Version {
				t.Fatalf("version %d crossed the cut", o.Record.Version)
			}
		}
		r.world.Heal()
		time.Sleep(6 * time.Second)
		if o := r.get("c0", "b/map"); o.Record.Version != newest.Version {
			t.Errorf("it served version %d without asking the holders again", o.Record.Version)
		}
	})
}
