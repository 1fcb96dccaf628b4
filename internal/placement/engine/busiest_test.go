package engine

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestRatesAreEstimatedFromTheLatestReads(t *testing.T) {
	var latest latestReads
	now := time.Hour
	for i := range 10_000 { // a thousand a second, of which a quarter are of version 1
		now += time.Millisecond
		latest.add(object.Version(1+min(i%4, 1)), now)
	}
	if rates := latest.perMinute(now); rates[1]/1000 != 15 || rates[2]/1000 != 45 {
		t.Errorf("in the crowd: %v", rates)
	}
	now += time.Minute
	latest.add(3, now)
	if rates := latest.perMinute(now); len(rates) != 1 || rates[3] != 2 {
		t.Errorf("after it: %v", rates)
	}
}

// BenchmarkSample is what the sample adds to a hit.
func BenchmarkSample(b *testing.B) {
	latest := new(latestReads)
	for b.Loop() {
		latest.add(1, time.Second)
	}
}
