package catalog

import (
	"sync"
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

func TestAReaderOfAnEarlierPositionLeavesNoErasedRecordInTheCache(t *testing.T) {
	c := open(t)
	c.do(Command{Op: OpPublish, Record: object.Record{Name: "maps/a", Size: 1}})
	version := c.Position()
	c.store.View(func(v *tables.View) {
		c.do(Command{Op: OpErase, Record: object.Record{Name: "maps/a", Version: version}})
		if c.rememberVersion(v, version) == nil {
			t.Error("its own view has lost the record")
		}
	})
	if _, found := c.Lookup(version); found {
		t.Error("the erased record is found")
	}
}

// Every entry is a version of the one name, so a position says exactly which is the newest.
func TestWhateverIsReadAfterAPositionOrARecordIsAtLeastAsNewWhileEntriesAreApplied(t *testing.T) {
	const name = "feeds/score"
	c := open(t)
	var isOver atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isOver.Store(true)
	for range 3 {
		readers.Go(func() {
			for !isOver.Load() {
				before := c.Position()
				newest, _ := c.Newest(name)
				after := c.Position()
				x := c.Excerpt(object.Topic{Name: name}, 0)
				if newest.Version < before || newest.Version > after || x.Entries[0].Newest.Version != x.AsOf {
					t.Errorf("between %d and %d the newest is %d; an excerpt as of %d has %d", before, after, newest.Version, x.AsOf, x.Entries[0].Newest.Version)
					return
				}
			}
		})
	}
	for range 5000 {
		c.do(Command{Op: OpPublish, Record: object.Record{Name: name, Size: 1}})
	}
}
