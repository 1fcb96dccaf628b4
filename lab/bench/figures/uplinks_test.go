package figures

import (
	"slices"
	"testing"

	"harborline.example/tidewater/lab/bench/history"
)

func TestAnUplinksPeakIsItsBusiestTenSecondsOfTheChosenPhases(t *testing.T) {
	record := history.Record{Timeline: history.Timeline{UplinkMbit: map[string]float64{"a": 100, "b": 10}}}
	for second := range 40 {
		s := history.Sample{FromMs: 1000 * float64(second), ToMs: 1000 * float64(second+1), Phase: "day", In: map[string]int64{}, Out: map[string]int64{"b": 500_000}}
		if second < 5 {
			s.Phase, s.In["a"] = "warmup", 12_000_000
		} else if second >= 20 && second < 25 {
			s.In["a"] = 5_000_000
		}
		record.Samples = append(record.Samples, s)
	}
	for phase, want := range map[string][]Uplink{"day": {{"b", 10, 0, 4}, {"a", 100, 20, 0}}, "warmup": {{"a", 100, 96, 0}, {"b", 10, 0, 4}}} {
		if got := busiestUplinks([]history.Record{record}, func(p string) bool { return p == phase }); !slices.Equal(got, want) {
			t.Errorf("%s: %v, and not %v", phase, got, want)
		}
	}
}
