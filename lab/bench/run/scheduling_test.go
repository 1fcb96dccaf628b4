package run

import (
	runtimemetrics "runtime/metrics"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/devnet/prompt"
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

func TestThePlayerYieldsOnAFullMachineUntilThereIsRoomAgain(t *testing.T) {
	urgency := prompt.RealTime
	var yields []bool
	for _, busy := range []float64{0.9, 0.99, 0.9, 0.7} {
		urgency = urgencyAfter(urgency, busy)
		yields = append(yields, urgency == prompt.Fair)
	}
	if !slices.Equal(yields, []bool{false, true, true, false}) {
		t.Errorf("it yielded: %v", yields)
	}
}
