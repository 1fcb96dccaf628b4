package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// offerLate offers a box that is always late so many reads a second for 10 s. Each has lain for 2 s, and takes 3 s.
// It returns how many of the last second's were refused.
func offerLate(t *testing.T, g *Gate, perSecond int, bytes int64) (refused int64) {
	late := context.WithValue(t.Context(), Unread{}, 2*pause)
	for range 10 {
		before := g.Shed()
		for range perSecond {
			g.Adjust(time.Second)
			go func() {
				if g.Enter(late, bytes) == nil {
					time.AfterFunc(3*time.Second, g.Leave)
				}
			}()
			time.Sleep(time.Second / time.Duration(perSecond))
		}
		refused = g.Shed() - before
	}
	return refused
}

func TestABoxThatIsLateForAnotherReasonRefusesNoneOfAFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock), Trickle: Trickle}
		offerLate(t, g, Trickle/2, 10_000)
		if g.Shed() > 0 || g.Shedding() {
			t.Errorf("it refused %d reads; shedding: %v", g.Shed(), g.Shedding())
		}
	})
}

func TestAFewLargeReadsAreNoTrickle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock), Trickle: Trickle}
		if refused := offerLate(t, g, 10, filmBytes); refused == 0 {
			t.Error("it refused none")
		}
	})
}

func TestRefusalsEndWhenAFloodDwindlesThoughTheBoxStaysLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock), Trickle: Trickle}
		if refused := offerLate(t, g, 5*Trickle, 10_000); refused < 4*Trickle {
			t.Errorf("in the flood it refused only %d reads a second", refused)
		}
		if refused := offerLate(t, g, Trickle/2, 10_000); refused > 0 || g.Shedding() {
			t.Errorf("afterwards it refused %d reads a second; shedding: %v", refused, g.Shedding())
		}
	})
}
