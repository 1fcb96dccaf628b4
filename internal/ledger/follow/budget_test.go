package follow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABoxSaysThatItIsStrainedForAWhileAfterSeveralLateTimersButNotAfterOnePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s roundBudget
		s.noteLateness(time.Minute, time.Now())
		if s.isStrained(time.Now()) {
			t.Error("one pause was enough")
		}
		s.noteLateness(100*time.Millisecond, time.Now())
		if !s.isStrained(time.Now()) {
			t.Error("it has not noticed")
		}
		time.Sleep(strainTime)
		if s.isStrained(time.Now()) {
			t.Error("it goes on saying so")
		}
	})
}

func TestAskersThatRestAsTheyAreToldCostAStrainedBoxAFewRoundsASecond(t *testing.T) {
	const (
		askers  = maxChildren
		seconds = 40
	)
	began := time.Now()
	b := roundBudget{rate: mostRoundRate}
	for range 12 {
		b.noteLateness(time.Second, began)
	}
	var restUntil [askers]time.Time
	rounds := 0
	for now := began; now.Sub(began) < seconds*time.Second; now = now.Add(roundGap) {
		for i, until := range restUntil {
			if !now.Before(until) {
				rest, _ := b.spend(now)
				restUntil[i] = now.Add(rest)
				rounds++
			}
		}
	}
	if rounds > 4*seconds {
		t.Errorf("they sent %d rounds in %d s", rounds, seconds)
	}
}
