package delivery_test

import (
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/roster"
)

// A doubtfulLedger has every name as deleted, before a recovery that may have given something up.
type doubtfulLedger struct{ delivery.Catalog }

func (doubtfulLedger) IsUnconfirmed(object.Version) bool { return true }

func (doubtfulLedger) Newest(name object.Name) (object.Record, bool) {
	return object.Record{Name: name, Version: 1, Deleted: true}, true
}

func TestADeletionFromBeforeARecoveryThatIsInDoubtIsMarkedStale(t *testing.T) {
	l := line(1, 1)
	l.ledger = func(_ roster.Box, whole delivery.Catalog) delivery.Catalog { return doubtfulLedger{whole} }
	scenario(t, l, func(r *rig) {
		o := r.try("a0", api.Query{Name: "b/map"})
		if !refusedFor(o, object.NotFound) || !object.AsRefusal(o.err).Stale {
			t.Errorf("it got %#v", o.err)
		}
	})
}
