package liveness

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/tidewater/internal/sys/knownbug"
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

func TestAPeerThatIsAlwaysSlowIsFoundAmongOthersThatAreSometimesBusy(t *testing.T) {
	const slow = 400 * time.Millisecond
	isFound := func(controlsPeak time.Duration) bool {
		return verdicts(func(bool) bool { return ControlDelay(time.Millisecond, controlsPeak) <= Path{}.ControlLimit(slow) }) > 0
	}
	if !isFound(slow / 10) {
		t.Fatal("it is not found among idle boxes either")
	}
	var symptom error
	if !isFound(slow / 2) {
		symptom = errors.New("it is not found slow in an hour")
	}
	knownbug.Expect(t, "slow-box-is-not-told-from-a-busy-one", symptom)
}
