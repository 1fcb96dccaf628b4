package liveness

import (
	"math/rand/v2"
	"testing"
	"time"
)

// verdicts tries a peer for an hour, and counts how often it is condemned. isLate is told whether it is an outlier.
func verdicts(isLate func(isOutlier bool) bool) (count int) {
	var trial Trial
	began := time.Unix(1e9, 0)
	for now := began; now.Sub(began) < time.Hour; {
		was := trial.Outlier()
		probe := Probe{Late: isLate(was)}
		trial.Weigh(probe, true, now)
		if trial.Outlier() && !was {
			count++
		}
		now = now.Add(trial.Gap(probe))
	}
	return count
}

func TestAPeerThatIsSlowOnlyWhileItHasRolesGetsThemBackEverMoreSeldom(t *testing.T) {
	if count := verdicts(func(isOutlier bool) bool { return !isOutlier }); count < 10 || count > 20 {
		t.Errorf("it was condemned %d times in an hour", count)
	}
}

func TestAPeerThatIsLateMoreOftenThanNotStaysAnOutlier(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	if count := verdicts(func(bool) bool { return random.IntN(10) < 7 }); count != 1 {
		t.Errorf("it was condemned %d times in an hour", count)
	}
}

func TestAPeerThatIsSeldomLateIsNoOutlier(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	if count := verdicts(func(bool) bool { return random.IntN(20) == 0 }); count != 0 {
		t.Errorf("it was condemned %d times in an hour", count)
	}
}
