package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// late is a box whose rounds take a second, for some other reason than its reads. Those take 3 s.
func late(t *testing.T) *box {
	b := newBox(t, 0, 0, 3*time.Second)
	b.AwaitRound = func() { time.Sleep(time.Second) }
	return b
}

// offerLate offers so many reads a second for 10 s, each of which has lain for 2 s. It returns how many were refused.
func (b *box) offerLate(perSecond int, bytes int64) (refused int64) {
	lain := context.WithValue(b.t.Context(), Unread{}, 2*time.Second)
	before := b.Shed()
	for range 10 * perSecond {
		read := b.miss(bytes)
		go func() {
			if b.Enter(lain, read) == nil {
				time.AfterFunc(b.trip, func() { b.Leave(read) })
			}
		}()
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	return b.Shed() - before
}

func TestABoxThatIsLateForAnotherReasonRefusesNoneOfAFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := late(t)
		defer time.Sleep(time.Minute)
		if refused := b.offerLate(trickle*9/10, tileBytes); refused > 0 || b.Shedding() {
			t.Errorf("it refused %d reads; shedding: %v", refused, b.Shedding())
		}
	})
}

func TestAFewLargeReadsAreNoTrickle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		if late(t).offerLate(10, filmBytes) == 0 {
			t.Error("it refused none")
		}
	})
}

func TestRefusalsEndWhenAFloodDwindlesThoughTheBoxStaysLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := late(t)
		defer time.Sleep(time.Minute)
		if refused := b.offerLate(5*trickle, tileBytes); refused < 40*trickle {
			t.Errorf("in the flood it refused only %d reads", refused)
		}
		b.offerLate(trickle/2, tileBytes)
		if refused := b.offerLate(trickle/2, tileBytes); refused > 0 || b.Shedding() {
			t.Errorf("afterwards it refused %d reads; shedding: %v", refused, b.Shedding())
		}
	})
}
