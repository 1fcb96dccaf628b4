package sleep

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// rings records when a function is called, from the start of a test.
type rings struct {
	began time.Time
	at    chan time.Duration
}

func newRings() rings { return rings{began: time.Now(), at: make(chan time.Duration, 10)} }

func (r rings) ring() { r.at <- time.Since(r.began) }

func (r rings) mustBe(t *testing.T, want ...time.Duration) {
	t.Helper()
	time.Sleep(2 * never)
	var got []time.Duration
	for len(r.at) > 0 {
		got = append(got, <-r.at)
	}
	if !slices.Equal(got, want) {
		t.Errorf("it rang at %v, and not at %v", got, want)
	}
}

func TestAnAlarmRingsOnlyAtTheTimeThatWasLastSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRings()
		alarm := Alarm{Ring: r.ring}
		alarm.Set(time.Second)
		alarm.Set(3 * time.Second)
		time.Sleep(4 * time.Second)
		alarm.Set(time.Second)
		alarm.Clear()
		r.mustBe(t, 3*time.Second)
	})
}

func TestAQueueRingsEachWaitOnTimeUnlessItWasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRings()
		q := NewQueue(10 * time.Second)
		first := q.AfterFunc(r.ring)
		time.Sleep(time.Second)
		second := q.AfterFunc(r.ring)
		time.Sleep(time.Second)
		q.AfterFunc(r.ring)
		first.Stop()
		first.Stop()

		time.Sleep(28 * time.Second) // the queue is empty, and its timer has run out
		q.AfterFunc(r.ring)
		second.Stop() // too late, and no harm to the newcomer
		r.mustBe(t, 11*time.Second, 12*time.Second, 40*time.Second)
	})
}

func TestAQueueThatKeepsBeingLeftEmptyStillRingsTheNextWaitOnTime(t *testing.T) {
	for stops := range 2 * mostClears {
		synctest.Test(t, func(t *testing.T) {
			r := newRings()
			q := NewQueue(10 * time.Second)
			for range stops {
				q.AfterFunc(r.ring).Stop()
				time.Sleep(time.Second)
			}
			if wasCleared := stops <= mostClears; q.armed == wasCleared {
				t.Errorf("after %d stops its alarm is set: %v", stops, q.armed)
			}
			q.AfterFunc(r.ring)
			r.mustBe(t, time.Duration(stops+10)*time.Second)
		})
	}
}
