package locate

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A read that has asked about one version must have time left to ask about the next, whose holder may have lost another home.
func TestHiddenHoldersThatAreCutOffWithTheirHomesInTurnEachCostOneBoundedWait(t *testing.T) {
	inTown(t, 6, func(t *testing.T, w *town) {
		homes := map[roster.Site]roster.Box{"s1": "s3-0", "s2": "s4-0"}
		members := slices.Clone(w.members.Members())
		for i, m := range members {
			if home, isHidden := homes[m.Site]; isHidden {
				members[i].Reach = roster.Reach{Hidden: true, Homes: [2]roster.Box{home, "s5-0"}}.Pack()
			}
		}
		w.members = roster.New(members)
		w.IsolateSites("s1", "s2", "s3", "s4")
		l := w.locators[reader]
		for _, holder := range []roster.Box{"s1-0", "s2-0", "s1-1"} {
			began := time.Now()
			_, err := l.askDirectly(t.Context(), holder, nil)
			if took, want := time.Since(began), 2*l.Liveness.Patience(); !errors.Is(err, errSilent) || took != want {
				t.Errorf("%s was waited for for %v, not %v: %v", holder, took, want, err)
			}
			if !l.stillSilent(holder, began) {
				t.Errorf("the next read would wait for %s again", holder)
			}
		}
	})
}
