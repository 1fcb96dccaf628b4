package figures

import (
	"fmt"
	"math"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/usage"
)

const (
	// mostLateMs at the 99th percentile is a round trip inside a site: more would blur a hit with a neighbour's copy.
	mostLateMs = 2
	// A machine that is saturated for mostSaturated of a run has had its say in the slowest 1% of the reads.
	saturated     = 0.9
	mostSaturated = 0.01
)

// judgeLab decides whether the lab or its machine was the bottleneck.
func judgeLab(late Times, records []history.Record) Lab {
	lab := Lab{Late: late, Reasons: []string{}}
	var allMs, busyMs, stolenMs, saturatedMs float64
	for _, r := range records {
		lab.Reasons = append(lab.Reasons, r.Strains...)
		lab.RelayLateP99Ms = max(lab.RelayLateP99Ms, r.RelayLateP99Ms)
		if stolen := stolenShare(r.Samples); stolen > usage.MostStolen && r.Host != "" {
			lab.Reasons = append(lab.Reasons, fmt.Sprintf("%s had %.0f%% of its time stolen", r.Host, 100*stolen))
		}
		for _, s := range r.Samples {
			ms := s.ToMs - s.FromMs
			allMs += ms
			busyMs += ms * s.MachineBusy
			stolenMs += ms * s.MachineStolen
			lab.CPUSeconds += s.LabCPUSeconds
			if s.MachineBusy >= saturated {
				saturatedMs += ms
			}
		}
	}
	lab.MachineBusy = math.Round(1000*busyMs/max(allMs, 1)) / 1000
	lab.MachineStolen = math.Round(1000*stolenMs/max(allMs, 1)) / 1000
	lab.CPUSeconds = math.Round(lab.CPUSeconds*100) / 100
	if late.P99 != nil && *late.P99 >= mostLateMs {
		lab.Reasons = append(lab.Reasons, fmt.Sprintf("the player was %.1f ms late at p99", *late.P99))
	}
	if lab.RelayLateP99Ms >= mostLateMs {
		lab.Reasons = append(lab.Reasons, fmt.Sprintf("the links' relay was %.1f ms late at p99", lab.RelayLateP99Ms))
	}
	if saturatedMs > mostSaturated*allMs {
		lab.Reasons = append(lab.Reasons, fmt.Sprintf("the machine's cores were over %.0f%% busy for %.0f%% of the run",
			100*saturated, 100*saturatedMs/allMs))
	}
	lab.Bottleneck = len(lab.Reasons) > 0
	return lab
}

func stolenShare(samples []history.Sample) float64 {
	var allMs, stolenMs float64
	for _, s := range samples {
		allMs += s.ToMs - s.FromMs
		stolenMs += (s.ToMs - s.FromMs) * s.MachineStolen
	}
	return stolenMs / max(allMs, 1)
}
