package delivery_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

func refusedFor(o outcome, reason object.Reason) bool {
	return o.err != nil && object.AsRefusal(o.err).Reason == reason
}

func TestACutOffSiteWithPartOfTheNewVersionServesTheOld(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		old := r.publish("b/clip", 6*mb, "a0", "a1")
		r.get("b0", old.Name)
		fresh := r.publish("b/clip", 6*mb, "a0", "a1")
		r.try("b0", api.Query{Name: old.Name, Span: only(0, mb)})
		r.world.IsolateSites("b")

		if o := r.get("b1", old.Name); o.Record.Version != old.Version || !o.Stale {
			t.Errorf("got version %d, stale %v", o.Record.Version, o.Stale)
		}
		for _, q := range []api.Query{{MinVersion: fresh.Version}, {MinPosition: fresh.Version}, {Version: fresh.Version}} {
			q.Name = old.Name
			q.Span = only(5*mb, kb)
			if o := r.try("b1", q); !refusedFor(o, object.NotNow) {
				t.Errorf("a client that saw the new version got version %d, %v", o.Record.Version, o.err)
			}
		}

		r.world.Heal()
		time.Sleep(5 * time.Second)
		if o := r.get("b1", old.Name); o.Record.Version != fresh.Version || o.Stale {
			t.Errorf("after healing got version %d, stale %v", o.Record.Version, o.Stale)
		}
	})
}

func TestAErasedVersionIsNotSteppedOverForAClientThatMayHaveSeenIt(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		first := r.publish("b/menu", kb, "b0")
		seen := r.publish("b/menu", kb, "a0")
		r.world.IsolateSites("b")
		r.publish("b/menu", kb, "a0")
		r.release(seen.Version)
		if o := r.try("b0", api.Query{Name: first.Name, MinPosition: seen.Version}); !refusedFor(o, object.NotNow) {
			t.Errorf("a client that may have seen version %d got version %d, %v", seen.Version, o.Record.Version, o.err)
		}
	})
}

func TestAnOldVersionIsServedInACutThoughTheNextWasErased(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		first := r.publish("b/menu", kb, "b0")
		second := r.publish("b/menu", kb, "a0")
		r.world.IsolateSites("b")
		r.publish("b/menu", kb, "a0")
		r.release(second.Version)
		o := r.try("b0", api.Query{Name: first.Name})
		if o.err != nil || o.Record.Version != first.Version || !o.Stale {
			t.Errorf("got version %d, stale: %t, %v", o.Record.Version, o.Stale, o.err)
		}
	})
}

func TestABoxThatIsBehindAClientRefusesAndNeverSaysNotFound(t *testing.T) {
	scenario(t, line(1, 1), func(r *rig) {
		menu := r.publish("b/menu", kb, "a0")
		for _, name := range []object.Name{menu.Name, "b/unheard-of"} {
			if o := r.try("a0", api.Query{Name: name, MinVersion: menu.Version + 5}); !refusedFor(o, object.NotNow) {
				t.Errorf("%s: got version %d, %v", name, o.Record.Version, o.err)
			}
		}
	})
}

func TestAPatientReadOutlastsACutAndAnImpatientOneIsRefused(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		clip := r.publish("b/clip", mb, "a0", "a1")
		r.world.IsolateSites("b")
		time.AfterFunc(15*time.Second, r.world.Heal)
		if o := r.try("b0", api.Query{Name: clip.Name}); !refusedFor(o, object.NotNow) || o.wait > 3*time.Second {
			t.Errorf("without patience: %v after %v", o.err, o.wait)
		}
		if o := r.try("b0", api.Query{Name: clip.Name, Patience: 20 * time.Second}); o.err != nil {
			t.Errorf("with patience: %v after %v", o.err, o.wait)
		}
	})
}

func TestACutOffBoxLooksPastDozensOfVersionsThatItCannotReach(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		old := r.publish("b/menu", kb, "b1")
		for range 50 {
			r.publish("b/menu", kb, "a0")
		}
		r.world.IsolateSites("b")
		if o := r.try("b0", api.Query{Name: old.Name}); o.Record.Version != old.Version || !o.Stale {
			t.Errorf("got version %d, stale %v, %v", o.Record.Version, o.Stale, o.err)
		}
	})
}

func TestANewVersionOfAClipThatIsHereStillTakesOneRoundTrip(t *testing.T) {
	scenario(t, line(4, 1), func(r *rig) {
		r.get("d0", r.publish("b/clip", mb, "a0").Name)
		clip := r.publish("b/clip", mb, "a0")
		if o := r.try("d0", api.Query{Name: clip.Name, Span: only(object.PieceBytes, 500*kb)}); o.err != nil || o.wait != 30*time.Millisecond {
			t.Errorf("waited %v for a site 30 ms away: %v", o.wait, o.err)
		}
	})
}
