package rules

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTheTrashRuleFreesEnoughAndDeletesNoFileThatItCouldSpare(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var files []TrashFile
		var total int64
		for range 1 + random.IntN(12) {
			files = append(files, TrashFile{Bytes: 1 << random.IntN(10)})
			total += files[len(files)-1].Bytes
		}
		need := random.Int64N(total + 1)
		places, freed := oldestFor(need, slices.Values(files))
		couldBeSpared := func(place int) bool { return freed-files[place].Bytes >= need }
		if freed < need || slices.ContainsFunc(places, couldBeSpared) {
			t.Fatalf("for %d bytes of %v, it deletes those at %v", need, files, places)
		}
	}
}

func TestWhatIsErasedWhileTheFileSystemIsFullStaysUntilThatHasLastedAnHour(t *testing.T) {
	now := time.Now()
	rule := NewTrashRule(now)
	verdict := func(limit int64, files int) []int {
		room := TrashRoom{Limit: limit, Trash: int64(files) * 10}
		return rule.Verdict(now, room, TrashDemands{}, slices.Values(slices.Repeat([]TrashFile{{Bytes: 10}}, files)))
	}
	verdict(1000, 3)
	now = now.Add(ShortageGrace - time.Second)
	if doomed := verdict(40, 4); len(doomed) > 0 {
		t.Errorf("within the hour, it deletes %v", doomed)
	}
	now = now.Add(time.Second)
	if doomed := verdict(40, 4); !slices.Equal(doomed, []int{0, 1}) {
		t.Errorf("after the hour, it deletes %v", doomed)
	}
}
