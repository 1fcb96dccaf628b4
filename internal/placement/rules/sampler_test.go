package rules

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTheForecastLearnsFromEveryReadUnlessTheBoxIsVeryBusy(t *testing.T) {
	var s sampler
	random := rand.New(rand.NewPCG(1, 2))
	lessons := func(second time.Duration, reads int) (taken int) {
		for range reads {
			taken += oneIf(s.takes(second*time.Second, random))
		}
		return taken
	}
	lessons(0, 100_000)
	if busy := lessons(1, 100_000); busy < lessonsPerSecond*9/10 || busy > lessonsPerSecond*11/10 {
		t.Errorf("a busy second gave %d lessons", busy)
	}
	if calm := lessons(5, 1000) + lessons(6, 1000); calm != 2000 {
		t.Errorf("2,000 calm reads gave %d lessons", calm)
	}
}
