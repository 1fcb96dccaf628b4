package delivery_test

import (
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/roster"
)

// A doubtfulLedger has b/map as deleted, before a recovery that may have given something up.
type doubtfulLedger struct{ delivery.Catalog }

func (doubtfulLedger) IsUnconfirmed(object.Version) bool { return true }

func (doubtfulLedger) Newest(name object.Name) (object.Record, bool) {
	if name != "b/map" {
		return object.Record{}, false
	}
	return object.Record{Name: name, Version: 1, Deleted: true}, true
}

func TestADeletionOrAMissingNameIsMarkedStaleWhileARecoveryIsInDoubt(t *testing.T) {
	l := line(1, 1)
	l.ledger = func(_ roster.Box, whole delivery.Catalog) delivery.Catalog { return doubtfulLedger{whole} }
	scenario(t, l, func(r *rig) {
		for _, name := range []object.Name{"b/map", "b/lost"} {
			o := r.try("a0", api.Query{Name: name})
			if !refusedFor(o, object.NotFound) || !object.AsRefusal(o.err).Stale {
				t.Errorf("%s got %#v", name, o.err)
			}
		}
	})
}
