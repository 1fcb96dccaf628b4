package mesh

import (
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
)

func TestIdleSplicesAreLeftOnceTheirNATRelayIsFoundSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 20, 1, DefaultWarmBoxes, func(site int) bool { return site >= 3 })
		time.Sleep(90 * time.Second)
		a := v.box("s5-0")
		natRelay := a.current("s6-0").natRelay
		var carried []roster.Box
		for _, h := range v.all {
			if c := a.current(h.member.Box); c != nil && c.spliced && c.natRelay == natRelay {
				carried = append(carried, h.member.Box)
			}
		}
		if len(carried) < 2 {
			t.Fatalf("%s carries only %v", natRelay, carried)
		}
		v.box(natRelay).siteCut.Store(true)
		a.Probe(natRelay)
		time.Sleep(5 * time.Second)
		for _, box := range carried {
			if took := a.timeToReach(box); took >= 2*time.Second {
				t.Errorf("the first call to %s took %v", box, took)
			}
		}
	})
}
