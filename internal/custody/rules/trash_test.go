package rules

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTheTrashVerdictFreesEnoughOfBothAndDeletesNothingThatItCouldSpare(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var versions []TrashVersion
		room := TrashRoom{Limit: Space{Bytes: random.Int64N(4000), Inodes: random.Int64N(120)}, Readable: Space{Bytes: 100, Inodes: 5}}
		room.FolderInodes = random.Int64N(120)
		for range 1 + random.IntN(12) {
			versions = append(versions, TrashVersion{Space: Space{Bytes: 1 << random.IntN(10), Inodes: 2 << random.IntN(3)}})
			room.Trash = room.Trash.Plus(versions[len(versions)-1].Space)
		}
		places := TrashVerdict(room, 0, slices.Values(versions))
		left := room.Trash
		for _, place := range places {
			left = left.Less(versions[place].Space)
		}
		couldBeSpared := func(place int) bool { return room.Share().Covers(left.Plus(versions[place].Space)) }
		if left.Inodes > room.FolderInodes || !room.Share().Covers(left) || slices.ContainsFunc(places, couldBeSpared) {
			t.Fatalf("in %+v, of %v, it deletes those at %v", room, versions, places)
		}
	}
}

func TestAVersionThatIsOutOfTurnGoesOnlyIfItIsLargerThanTheShare(t *testing.T) {
	for bytes, want := range map[int64][]int{50: {0, 1}, 51: {2}} {
		versions := []TrashVersion{{Space: Space{Bytes: 5}}, {Space: Space{Bytes: 5}}, {Space: Space{Bytes: bytes}, IsOutOfTurn: true}}
		const unlisted = 30
		room := TrashRoom{Limit: Space{Bytes: 100}, Trash: Space{Bytes: 10 + unlisted + bytes}}
		if got := TrashVerdict(room, 0, slices.Values(versions)); !slices.Equal(got, want) {
			t.Errorf("beside one of %d bytes, it deletes %v", bytes, got)
		}
	}
}

func TestALimitCountsForAnHourAfterItHasFallen(t *testing.T) {
	var h Highest
	high := Space{Bytes: 1000, Inodes: 9}
	low := Space{Bytes: 40, Inodes: 1}
	h.Note(59*time.Second, high)
	if got := h.Note(ShortageGrace+59*time.Second, low); got != high {
		t.Errorf("within the hour, it is %v", got)
	}
	if got := h.Note(ShortageGrace+2*time.Minute, low); got != low {
		t.Errorf("after the hour, it is %v", got)
	}
}
