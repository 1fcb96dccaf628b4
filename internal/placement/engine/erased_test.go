package engine

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

func (c countingCache) Pieces(object.Version) []object.Piece {
	return slices.Collect(maps.Keys(c.pieces))
}

// sparseCatalog is at position 4, and has every record but those that it is told are erased.
type sparseCatalog struct {
	Catalog
	erased sync.Map
}

func (*sparseCatalog) Position() object.Version { return 4 }

func (c *sparseCatalog) Lookup(v object.Version) (object.Record, bool) {
	_, isErased := c.erased.Load(v)
	return object.Record{Version: v}, !isErased && v <= c.Position()
}

func TestADemandCopyGoesThoughItsErasureWasNotHeardOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := countingCache{pieces: map[object.Piece]bool{}}
		for v := range object.Version(5) {
			cache.pieces[object.Piece{Version: v + 1, Index: 1}] = true
		}
		catalog := new(sparseCatalog)
		nowhere := func(object.Piece) (time.Duration, bool) { return 0, false }
		e := &Engine{Config: Config{Cache: cache, Catalog: catalog}, missedErasures: make(chan struct{}, 1)}
		e.table = placement.NewTable(placement.Scales{Idle: placement.DefaultIdle}, 1, nowhere)
		for i, miss := range []func(){
			func() { go e.dropErased(t.Context()) },
			e.MayHaveMissedErasures,
			func() { e.Erased(object.Record{Version: 3}) }, // for which its queue has no room
		} {
			erased := object.Version(i + 1)
			catalog.erased.Store(erased, true)
			miss()
			time.Sleep(time.Second)
			synctest.Wait()
			if cache.pieces[object.Piece{Version: erased, Index: 1}] || len(cache.pieces) != 4-i {
				t.Errorf("after version %d was erased, it has %v", erased, cache.pieces)
			}
		}
	})
}
