package engine

import (
	"math"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/placement/scent"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// countingCache has one byte of each of its pieces.
type countingCache struct {
	Cache
	pieces map[object.Piece]bool
}

func (c countingCache) Freed() int64                      { return 0 }
func (c countingCache) ForgetRecent()                     {}
func (c countingCache) GiveBack(int64)                    {}
func (c countingCache) Held(object.Piece) object.ChunkSet { return 0 }

func (c countingCache) Drop(p object.Piece) int64 {
	delete(c.pieces, p)
	return 1
}

func TestDemandCopiesMakeWayForTheFloorWhateverTheyAreReckonedToBeWorth(t *testing.T) {
	cache := countingCache{pieces: map[object.Piece]bool{}}
	nowhere := func(object.Piece) (time.Duration, bool) { return 0, false }
	world := peertest.New(1)
	defer world.Close()
	news := scent.New(world.Add(roster.Member{Box: "a", Site: "a"}), world.Roster)
	e := &Engine{Config: Config{Cache: cache, Scent: news}, table: placement.NewTable(placement.Scales{Idle: placement.DefaultIdle}, 1, nowhere)}
	e.table.Links.UplinkBytesPerSecond = math.NaN() // and so is every worth
	for v := range object.Version(10) {
		piece := object.Piece{Version: v + 1, Index: 1}
		e.table.List(placement.Facts{Piece: piece, Bytes: 1, Lead: true}, 0)
		e.table.Hold(piece, 1)
		cache.pieces[piece] = true
	}

	e.makeWay(7)
	if len(cache.pieces) != 3 {
		t.Errorf("%d of 10 copies are left, when the room of 7 was needed", len(cache.pieces))
	}
}
