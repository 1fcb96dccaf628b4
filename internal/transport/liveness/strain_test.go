package liveness

import (
	"testing"
	"time"
)

// looks gives a Strain one lag for a time, and says for how much of that it stood aside.
func looks(s *Strain, now *time.Time, lag, length time.Duration) (aside time.Duration) {
	const gap = 500 * time.Millisecond
	for range length / gap {
		*now = now.Add(gap)
		s.Look(lag, true, *now)
		if s.Aside() {
			aside += gap
		}
	}
	return aside
}

func TestPausesWithRestBetweenThemStrainNoBox(t *testing.T) {
	var s Strain
	now := time.Now()
	for range 10 {
		if looks(&s, &now, time.Minute, time.Second)+looks(&s, &now, 0, time.Second) > 0 || s.Busy() {
			t.Fatalf("it has come to %+v", s)
		}
	}
}

func TestABoxStandsAsideUntilItRecoversAndLongerIfItsRolesBringTheLagBack(t *testing.T) {
	var s Strain
	now := time.Now()
	if aside := looks(&s, &now, LateLag, time.Hour); aside < time.Hour-3*time.Second {
		t.Errorf("it stood aside for %v of an hour", aside)
	}
	var after []time.Duration
	for range 4 {
		after = append(after, looks(&s, &now, 0, time.Minute))
		looks(&s, &now, LateLag, 3*time.Second)
	}
	if after[0] > leastSentence || after[3] < 3*leastSentence {
		t.Errorf("after each spell it stood aside for %v", after)
	}
}
