package delivery_test

import (
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

func TestALoanCountsOnlyWhileTheNamesThatItsReadRestsOnAreUnchanged(t *testing.T) {
	isCutOff := new(atomic.Bool)
	behindUntil(t, isCutOff, func(r *rig, _ func()) {
		alias := r.publish("b/alias", kb, "a0")
		changed := r.publish("b/changed", kb, "a0")
		for _, cut := range []bool{false, true} {
			isCutOff.Store(cut)
			o := r.try("c0", api.Query{Name: alias.Name, MinPosition: changed.Version, RestsOn: []object.Name{"b/unchanged"}})
			if o.Record.Version != alias.Version {
				t.Errorf("cut off %v: by a name that is unchanged, it got version %d (%v)", cut, o.Record.Version, o.err)
			}
			o = r.try("c0", api.Query{Name: alias.Name, MinPosition: changed.Version, RestsOn: []object.Name{changed.Name}})
			if !refusedFor(o, object.NotNow) {
				t.Errorf("cut off %v: by a name that has changed, it got version %d (%v)", cut, o.Record.Version, o.err)
			}
			r.get("c0", changed.Name) // so that its loan is kept
		}
	})
}

func TestAPageThatHasARivalIsLentOnlyAtItsOwnPath(t *testing.T) {
	isCutOff := new(atomic.Bool)
	behindUntil(t, isCutOff, func(r *rig, _ func()) {
		page := r.publish("b/has-rival", kb, "a0")
		for _, cut := range []bool{false, true} {
			isCutOff.Store(cut)
			for _, byOtherPath := range []bool{true, false, true} {
				o := r.try("c0", api.Query{Name: page.Name, MinPosition: page.Version, ByOtherPath: byOtherPath})
				if (o.err != nil) != byOtherPath {
					t.Errorf("cut off %v, by another path %v: it got version %d (%v)", cut, byOtherPath, o.Record.Version, o.err)
				}
			}
		}
	})
}
