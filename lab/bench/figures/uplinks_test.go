package figures

import (
	"slices"
	"testing"

	"harborline.example/tidewater/lab/bench/history"
)

func TestAnUplinksPeakIsItsBusiestTenSecondsOfTheChosenPhases(t *testing.T) {
	record := history.Record{Timeline: history.Timeline{UplinkMbit: map[string]float64{"a": 100, "b": 10}}}
	for second := range 40 {
		s := history.Sample{
			FromMs: 1000 * float64(second),
			ToMs:   1000 * float64(second+1),
			Phase:  "day",
			In:     map[string]int64{},
			Out:    map[string]int64{"b": 500_000},
		}
		if second < 5 {
			s.Phase = "warmup"
			s.In["a"] = 12_000_000
		} else if second >= 20 && second < 25 {
			s.In["a"] = 5_000_000
		}
		record.Samples = append(record.Samples, s)
	}
	for phase, want := range map[string][]Uplink{
		"day":    {{Site: "b", CapMbit: 10, InMbit: 0, OutMbit: 4}, {Site: "a", CapMbit: 100, InMbit: 20, OutMbit: 0}},
		"warmup": {{Site: "a", CapMbit: 100, InMbit: 96, OutMbit: 0}, {Site: "b", CapMbit: 10, InMbit: 0, OutMbit: 4}},
	} {
		if got := busiestUplinks([]history.Record{record}, func(p string) bool { return p == phase }); !slices.Equal(got, want) {
			t.Errorf("%s: %v, and not %v", phase, got, want)
		}
	}
}
