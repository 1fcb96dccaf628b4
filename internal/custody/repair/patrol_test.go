package repair

import (
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// hoard is a ledger of so many versions, and a whole demand copy of each.
type hoard struct {
	Ledger
	count object.Version
}

func (h hoard) Roster() *roster.Roster   { return roster.New(nil) }
func (h hoard) Position() object.Version { return h.count }
func (h hoard) Whole(object.Record) bool { return true }

func (h hoard) Lookup(v object.Version) (object.Record, bool) { return object.Record{Version: v}, true }

func (h hoard) Begun() (versions []object.Version) {
	for v := h.count; v > 0; v-- {
		versions = append(versions, v)
	}
	return versions
}

func TestLapsAreBoundedAndComeRoundToEveryDemandCopy(t *testing.T) {
	h := hoard{count: 2*maxWards + 100}
	k := &Keeper{cfg: Config{Ledger: h, Spares: h}}
	var wards map[object.Version]*ward
	var last object.Version
	seen := map[object.Version]bool{}
	for range 3 {
		if wards, last = k.muster(wards, last); len(wards) > maxWards {
			t.Errorf("a lap has %d wards", len(wards))
		}
		for v := range wards {
			seen[v] = true
		}
	}
	if len(seen) != int(h.count) {
		t.Errorf("three laps came to %d of %d versions", len(seen), h.count)
	}
}
