package locate

import (
	"errors"
	"slices"
	"testing"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// repairAndLoseHolders has one holder choose stand-ins for the other two, and then die as well.
func (w *town) repairAndLoseHolders(id object.CopysetID, last int) []roster.Member {
	holders := []roster.Box{firstHolder, "s2-0", "s2-1"}
	w.names[reader] = holders[1:]
	w.copyset = object.Copyset{ID: id, Holders: holders, Home: holders, Versions: 1, Bytes: 1}
	layout := custody.Layout{Roster: w.members, Fill: custody.FillOf([]object.Copyset{w.copyset})}
	layout.Silent = map[roster.Box]bool{}
	for i, box := range holders {
		layout.Silent[box] = i != last
		w.Kill(box)
	}
	return custody.Members(layout.StandIns(w.copyset), w.members)
}

func TestAReaderThatHearsNoHolderWorksOutTheirStandInsWithAFewQuestions(t *testing.T) {
	for id := range object.CopysetID(6) {
		inTown(t, 100, func(t *testing.T, w *town) {
			w.holder = w.repairAndLoseHolders(id+1, int(id%3))[id%2]
			w.mustFindTheHolder(t)

			w.holder = roster.Member{}
			w.questions.Store(0)
			if _, err := w.find(2); !errors.Is(err, ErrUnreachable) || w.questions.Load() > 6 {
				t.Errorf("a search in vain took %d questions, and gave %v", w.questions.Load(), err)
			}
		})
	}
}

func TestInASmallNetworkAReaderThatHearsNoHolderFindsAnUnnamedCopyOnAnyBox(t *testing.T) {
	for _, box := range []roster.Box{"s1-3", "s3-1", "s4-2", "s5-0", "s5-3"} {
		inTown(t, 6, func(t *testing.T, w *town) {
			w.repairAndLoseHolders(1, 0)
			w.holder, _ = w.members.Lookup(box)
			w.mustFindTheHolder(t)
		})
	}
}

func TestNoStandInIsAskedWhileAHolderAnswers(t *testing.T) {
	inTown(t, 100, func(t *testing.T, w *town) {
		holders := []roster.Box{firstHolder}
		w.copyset = object.Copyset{ID: 1, Holders: holders, Home: holders, Versions: 1, Bytes: 1}
		if _, err := w.find(1); !errors.Is(err, ErrUnreachable) || w.questions.Load() != 1 {
			t.Errorf("it put %d questions, and got %v", w.questions.Load(), err)
		}
	})
}

func TestWithNoLeaderAReaderFindsAnyChoiceOfStandInAtAnySize(t *testing.T) {
	for _, sites := range []int{100, 1000} {
		inTown(t, sites, func(t *testing.T, w *town) {
			w.isLeaderless = true
			w.repairAndLoseHolders(1, 0)
			layout := custody.Layout{Roster: w.members, Fill: map[roster.Box]int64{}, Silent: map[roster.Box]bool{"s2-0": true, "s2-1": true}}
			refused := map[roster.Box]bool{reader: true}
			layout.Unwilling = func(box roster.Box) bool { return refused[box] }
			for range 20 {
				for _, box := range layout.StandIns(w.copyset) {
					refused[box] = true
					w.holder, _ = w.members.Lookup(box)
				}
			}
			began := time.Now()
			for _, err := w.find(1); err != nil; _, err = w.find(1) {
				if time.Since(began) > 30*time.Second {
					t.Fatalf("among %d sites it has not found %s", sites, w.holder.Box)
				}
				time.Sleep(time.Second)
			}
			t.Log(sites, "sites:", time.Since(began), "and", w.questions.Load(), "questions")
			time.Sleep(time.Hour)
			w.mustFindTheHolder(t)
		})
	}
}

func TestSearchesInVainSweepAtABoundedRate(t *testing.T) {
	questions := map[bool]int64{}
	for _, isLeaderless := range []bool{false, true} {
		inTown(t, 100, func(_ *testing.T, w *town) {
			w.isLeaderless = isLeaderless
			w.repairAndLoseHolders(1, 0)
			w.holder = roster.Member{}
			for range 100 {
				_, _ = w.find(1) // which is in vain
				time.Sleep(time.Second)
			}
			questions[isLeaderless] = w.questions.Load()
		})
	}
	if more := questions[true] - questions[false]; more <= 0 || more > 250 {
		t.Errorf("with no leader, 100 s of searches put %d more questions", more)
	}
}

func TestInALargeNetworkAReaderFindsAnUnnamedCopyOnAnyBox(t *testing.T) {
	for _, sites := range []int{100, 1000} {
		inTown(t, sites, func(t *testing.T, w *town) {
			w.isLeaderless = true
			w.repairAndLoseHolders(1, 0)
			sample := custody.PossibleStandIns(w.members, w.copyset)
			for _, m := range w.members.Members() {
				if !slices.Contains(sample, m.Box) {
					w.holder = m
				}
			}
			for _, pointer := range sample[:custody.FloorBoxes] {
				w.names[pointer] = []roster.Box{w.holder.Box}
			}
			w.mustFindTheHolder(t)
			w.mustFindTheHolder(t)
		})
	}
}
