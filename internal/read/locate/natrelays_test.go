package locate

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// firstSilence is how long a far box may ignore its first question, on idle links.
const firstSilence = 2500 * time.Millisecond

// cutOffWithNATRelays puts s1 and s2 behind NAT, and cuts each off together with one of its NAT relays.
func (w *town) cutOffWithNATRelays() {
	natRelays := map[roster.Site]roster.Box{"s1": "s3-0", "s2": "s4-0"}
	members := slices.Clone(w.members.Members())
	for i, m := range members {
		if natRelay, isHidden := natRelays[m.Site]; isHidden {
			members[i].Reach = roster.Reach{Hidden: true, NATRelays: [2]roster.Box{natRelay, "s5-0"}}.Pack()
		}
	}
	w.members = roster.New(members)
	w.IsolateSites("s1", "s2", "s3", "s4")
}

// mustGiveUp checks how long the reader waits for a box, in simulated time.
func (w *town) mustGiveUp(t *testing.T, box roster.Box, want time.Duration) {
	t.Helper()
	l := w.locators[reader]
	began := time.Now()
	_, err := l.askDirectly(t.Context(), box, nil)
	if took := time.Since(began); !errors.Is(err, errSilent) || took != want {
		t.Errorf("%s was waited for for %v, not %v: %v", box, took, want, err)
	}
	if !l.stillSilent(box, began) {
		t.Errorf("the next read would wait for %s again", box)
	}
}

// A read that has asked about one version must have time left to ask about the next, whose holder may have lost another NAT relay.
func TestHiddenHoldersThatAreCutOffWithTheirNATRelaysInTurnEachCostOneBoundedWait(t *testing.T) {
	inTown(t, 6, func(t *testing.T, w *town) {
		w.cutOffWithNATRelays()
		for _, holder := range []roster.Box{"s1-0", "s2-0", "s1-1"} {
			w.mustGiveUp(t, holder, firstSilence)
		}
	})
}

func TestAHolderCutOffWithItsNATRelayIsWaitedForOnlyAtTheOnset(t *testing.T) {
	inTown(t, 6, func(t *testing.T, w *town) {
		w.cutOffWithNATRelays()
		w.mustGiveUp(t, firstHolder, firstSilence)
		for range 8 {
			w.mustGiveUp(t, firstHolder, w.locators[reader].Liveness.Patience())
			time.Sleep(20 * time.Second)
		}
	})
}

func TestAnotherHolderOfASilentNATRelayIsWaitedForOnlyOnce(t *testing.T) {
	inTown(t, 6, func(t *testing.T, w *town) {
		w.cutOffWithNATRelays()
		w.mustGiveUp(t, firstHolder, firstSilence)
		w.mustGiveUp(t, "s1-1", firstSilence)
		w.mustGiveUp(t, "s1-1", w.locators[reader].Liveness.Patience())
	})
}

func TestASecondCutOfANATRelayIsWaitedForAgain(t *testing.T) {
	inTown(t, 6, func(t *testing.T, w *town) {
		l := w.locators[reader]
		w.cutOffWithNATRelays()
		w.mustGiveUp(t, firstHolder, firstSilence)
		time.Sleep(time.Minute)
		w.Heal()
		if _, err := l.askDirectly(t.Context(), firstHolder, nil); err != nil {
			t.Fatalf("after the heal: %v", err)
		}
		time.Sleep(time.Second)
		w.IsolateSites("s1", "s3")
		w.mustGiveUp(t, firstHolder, firstSilence)
		w.mustGiveUp(t, firstHolder, l.Liveness.Patience())
	})
}

func TestASecondCutOfANATRelayIsWaitedForAgainThoughOnlyTheNATRelayWasHeardBetween(t *testing.T) {
	inTown(t, 6, func(t *testing.T, w *town) {
		l := w.locators[reader]
		w.cutOffWithNATRelays()
		w.mustGiveUp(t, firstHolder, firstSilence)
		w.Heal()
		_, err := l.askDirectly(t.Context(), "s3-0", nil)
		if err != nil {
			t.Fatalf("after the heal: %v", err)
		}
		time.Sleep(time.Second)
		w.IsolateSites("s1", "s3")
		w.mustGiveUp(t, firstHolder, firstSilence)
		w.mustGiveUp(t, firstHolder, l.Liveness.Patience())
	})
}

func TestADeadHolderWhoseNATRelaysAnswerIsWaitedForOnlyAtTheOnset(t *testing.T) {
	inTown(t, 6, func(t *testing.T, w *town) {
		l := w.locators[reader]
		w.cutOffWithNATRelays()
		w.Heal()
		w.IsolateSites("s1")
		w.mustGiveUp(t, firstHolder, firstSilence)
		for range 4 {
			if _, err := l.askDirectly(t.Context(), "s3-0", nil); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			w.mustGiveUp(t, firstHolder, l.Liveness.Patience())
		}
	})
}
