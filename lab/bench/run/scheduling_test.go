package run

import (
	runtimemetrics "runtime/metrics"
	"testing"
)

func TestTheLabIsStrainedIfOverOneWaitInAHundredForAThreadIsLong(t *testing.T) {
	reading := func(short, long uint64) *runtimemetrics.Float64Histogram {
		return &runtimemetrics.Float64Histogram{Counts: []uint64{short, long}, Buckets: []float64{0, mostQueuedSeconds, 1}}
	}
	for long, want := range map[uint64]int{0: 0, 10: 0, 11: 1} {
		if got := queueingStrains(reading(0, 500), reading(1000-long, 500+long)); len(got) != want {
			t.Errorf("%d long waits in 1,000 gave %q", long, got)
		}
	}
}
