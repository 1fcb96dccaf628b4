package repair

import (
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// fullCache is a ledger of so many versions, and a whole demand copy of each.
type fullCache struct {
	Ledger
	count object.Version
}

func (h fullCache) Roster() *roster.Roster   { return roster.New(nil) }
func (h fullCache) Position() object.Version { return h.count }
func (h fullCache) Whole(object.Record) bool { return true }

func (h fullCache) Lookup(v object.Version) (object.Record, bool) {
	return object.Record{Version: v}, true
}

func (h fullCache) Begun() (versions []object.Version) {
	for v := h.count; v > 0; v-- {
		versions = append(versions, v)
	}
	return versions
}

func TestAuditPassesAreBoundedAndComeRoundToEveryDemandCopy(t *testing.T) {
	h := fullCache{count: 2*maxAudited + 100}
	rp := &Repairer{cfg: Config{Ledger: h, DemandCopies: h}}
	var audited map[object.Version]*auditedCopy
	var last object.Version
	seen := map[object.Version]bool{}
	for range 3 {
		audited, last = rp.beginPass(audited, last)
		if len(audited) > maxAudited {
			t.Errorf("a pass has %d copies", len(audited))
		}
		for v := range audited {
			seen[v] = true
		}
	}
	if len(seen) != int(h.count) {
		t.Errorf("three passes came to %d of %d versions", len(seen), h.count)
	}
}
