package fetch

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
)

// sentTo has 500 sites ask at once for the start of a version, and counts those that are sent it.
func sentTo(c *crowd, size int64, noReferral bool) (sites int) {
	want := machine.Want{Record: object.Record{Version: 1, Size: size}, Priority: machine.Start}
	for i := range 500 {
		if c.admit(want, roster.Box(fmt.Sprint("box", i)), noReferral) == nil {
			sites++
		}
	}
	return sites
}

func TestAStartGoesToAsManySitesAsTheUplinkCarriesInAMoment(t *testing.T) {
	for _, c := range []struct {
		speed float64
		size  int64
		want  int
	}{
		{speed: 10e6, size: 10_000, want: 20},
		{speed: 10e6, size: 50 << 20, want: leastStartFanOut},
		{speed: 10e6, size: 100, want: 500},
		{speed: 500e6, size: 10_000, want: 500},
	} {
		synctest.Test(t, func(t *testing.T) {
			crowd := newCrowd(func() float64 { return c.speed })
			for range 2 {
				if got := sentTo(crowd, c.size, false); got != c.want {
					t.Errorf("at %g bytes a second, %d bytes went to %d sites, want %d", c.speed, c.size, got, c.want)
				}
				time.Sleep(fanWindow)
			}
		})
	}
}

func TestASiteThatInsistsIsNeverPointedElsewhere(t *testing.T) {
	if got := sentTo(newCrowd(func() float64 { return 1 }), 10_000, true); got != 500 {
		t.Errorf("it went to %d of 500 sites", got)
	}
}

func TestABoxThatAsksOverAndOverHasNobodyPointedAtIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, priority := range []machine.Priority{machine.Start, machine.Rest} {
			crowd := newCrowd(func() float64 { return 1 })
			want := machine.Want{Record: object.Record{Version: 1, Size: 1 << 20}, Priority: priority}
			for range 100 {
				crowd.admit(want, "thief", true)
			}
			if others := crowd.admit(want, "honest", false); others != nil {
				t.Errorf("at priority %d, the first other box was pointed at %v", priority, others)
			}
		}
	})
}
