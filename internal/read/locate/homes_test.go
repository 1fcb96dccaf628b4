package locate

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	lostHome     roster.Box = "s2-0"
	secondHolder roster.Box = "s1-1"
)

// cutOffWithAHome puts s1 behind NAT, with homes in s2 and s3, and cuts it off together with s2.
func (w *town) cutOffWithAHome() {
	members := slices.Clone(w.members.Members())
	for i := range members {
		if members[i].Site == "s1" {
			members[i].Reach = roster.Reach{Hidden: true, Homes: [2]roster.Box{lostHome, "s3-0"}}.Pack()
		}
	}
	w.members = roster.New(members)
	w.IsolateSites("s1", "s2")
}

// mustGiveUp checks by how much the reader's wait for a box exceeds its usual patience.
func (w *town) mustGiveUp(t *testing.T, box roster.Box, extra time.Duration) {
	t.Helper()
	l := w.locators[reader]
	began := time.Now()
	_, err := l.askDirectly(t.Context(), box, nil)
	if took, want := time.Since(began), l.Liveness.Patience()+extra; !errors.Is(err, errSilent) || took != want {
		t.Errorf("%s was waited for for %v, not %v: %v", box, took, want, err)
	}
}

func TestAHolderCutOffWithItsHomeIsWaitedForOnlyAtTheOnset(t *testing.T) {
	inTown(t, 4, func(t *testing.T, w *town) {
		w.cutOffWithAHome()
		w.mustGiveUp(t, firstHolder, rehomeTime)
		for range 8 {
			w.mustGiveUp(t, firstHolder, 0)
			time.Sleep(20 * time.Second)
		}
	})
}

func TestAnotherHolderOfALongSilentHomeIsGivenTimeForOneDial(t *testing.T) {
	inTown(t, 4, func(t *testing.T, w *town) {
		w.cutOffWithAHome()
		w.mustGiveUp(t, firstHolder, rehomeTime)
		w.mustGiveUp(t, secondHolder, time.Second)
		w.mustGiveUp(t, secondHolder, 0)
	})
}

func TestASecondCutOfAHomeIsWaitedForAgain(t *testing.T) {
	for _, heard := range []roster.Box{lostHome, firstHolder} {
		inTown(t, 4, func(t *testing.T, w *town) {
			w.cutOffWithAHome()
			w.mustGiveUp(t, firstHolder, rehomeTime)
			w.Heal()
			if !w.locators[reader].InGoodStanding(heard) {
				t.Fatalf("%s was not heard after the heal", heard)
			}
			time.Sleep(time.Second)
			w.cutOffWithAHome()
			w.mustGiveUp(t, firstHolder, rehomeTime)
			w.mustGiveUp(t, firstHolder, 0)
		})
	}
}
