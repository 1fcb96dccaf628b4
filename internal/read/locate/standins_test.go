package locate

import (
	"errors"
	"testing"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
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

func TestKnownIssueInALargeNetworkAReaderFindsAnUnnamedCopyOnAnyBox(t *testing.T) {
	var symptom error
	inTown(t, 100, func(_ *testing.T, w *town) {
		w.repairAndLoseHolders(1, 0)
		_, symptom = w.find(1)
	})
	knownbug.Expect(t, "unnamed-copy-is-missed-in-a-large-network", symptom)
}
