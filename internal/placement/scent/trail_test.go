package scent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestATrailKeepsTheNearestHoldersAndForgetsThoseThatLetGo(t *testing.T) {
	var trail trail
	rec := object.Record{Version: 7}
	tell := func(box roster.Box, ms time.Duration, held object.ChunkSet) {
		trail.note(box, ms*time.Millisecond, item{piece: rec.PieceOf(0), held: held})
	}
	expect := func(chunk int, want ...roster.Box) {
		t.Helper()
		if got, _ := trail.holders(rec, chunk); !slices.Equal(got, want) {
			t.Errorf("chunk %d is said to be at %v, want %v", chunk, got, want)
		}
	}
	tell("moon", 2600, 3)
	tell("mall", 20, 1)
	tell("quay", 10, 3)
	tell("dock", 20, 3)
	expect(0, "quay", "mall", "dock", "moon")
	tell("park", 5, 1)
	expect(0, "park", "quay", "mall", "dock")
	tell("quay", 10, 0)
	expect(1, "dock")
	expect(object.PieceChunks)
}

func TestATrailThatRunsOutOfNumbersNeverNamesTheWrongBox(t *testing.T) {
	var trail trail
	const boxes = 70_000
	for i := range object.Version(boxes) {
		trail.note(roster.Box(fmt.Sprint(i)), 0, item{piece: object.Piece{Version: i}, held: 1})
	}
	for i := range object.Version(boxes) {
		got, _ := trail.holders(object.Record{Version: i}, 0)
		if right := slices.Equal(got, []roster.Box{roster.Box(fmt.Sprint(i))}); !right && (got != nil || i == boxes-1) {
			t.Fatalf("version %d is said to be at %v", i, got)
		}
	}
}
