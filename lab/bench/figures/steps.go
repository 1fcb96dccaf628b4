package figures

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/history"
)

// StepLength is short enough to show a fault's beginning and end, and long enough for a small run's p99.
const StepLength = 5 * time.Second

// A Step is the live reads that were due in one StepLength, and the machines meanwhile.
type Step struct {
	FromS    float64 `json:"from_s"`
	Phase    string  `json:"phase"`
	Reads    int     `json:"reads"`
	Failed   int     `json:"failed"`
	LiveWait Waits   `json:"live_wait_ms"`
	// MedianBusy and MostBusy are shares of a machine's cores.
	MedianBusy float64 `json:"median_machine_busy"`
	MostBusy   float64 `json:"most_machine_busy"`
	AnonMB     float64 `json:"anon_mb"`
	// PlayerCores and LinksCores are the lab's own, on the mean machine. RelayLateP99Ms is the worst machine's worst second.
	PlayerCores    float64 `json:"player_cores"`
	LinksCores     float64 `json:"links_cores"`
	RelayLateP99Ms float64 `json:"relay_late_p99_ms"`
	Spenders       `json:"boxes,omitzero"`
}

func (c *computer) step(due time.Duration) *samples {
	i := int(max(0, due) / StepLength)
	for len(c.steps) <= i {
		c.steps = append(c.steps, new(samples))
	}
	return c.steps[i]
}

// liveWaits is every machine's live reads in one step. It is nil beyond the last.
func (c *computer) liveWaits(step int) (waits union) {
	for _, part := range c.parts {
		if step < len(part.steps) {
			waits = append(waits, part.steps[step])
		}
	}
	return waits
}

// lastMinute takes one step more than a minute has, since the last is cut short.
func (c *computer) lastMinute(steps int) Waits {
	var waits union
	for i := max(0, steps-1-int(time.Minute/StepLength)); i < steps; i++ {
		waits = append(waits, c.liveWaits(i)...)
	}
	return waits.waits()
}

func (c *computer) overTime(records []history.Record) (steps []Step) {
	for i := 0; ; i++ {
		waits := c.liveWaits(i)
		if waits == nil {
			return steps
		}
		from := time.Duration(i) * StepLength
		step := Step{FromS: from.Seconds(), LiveWait: waits.waits()}
		step.Reads, step.Failed = waits.counts()
		step.describeMachines(records, history.Ms(from), history.Ms(from+StepLength))
		steps = append(steps, step)
	}
}

func (step *Step) describeMachines(records []history.Record, fromMs, toMs float64) {
	var busy []float64
	var machineSeconds, labSeconds, linksSeconds float64
	for _, r := range records {
		var allMs, busyMs float64
		for _, s := range r.Samples {
			if ms := min(s.ToMs, toMs) - max(s.FromMs, fromMs); ms > 0 {
				allMs += ms
				busyMs += ms * s.MachineBusy
				step.AnonMB = max(step.AnonMB, s.AnonMB)
				within := ms / (s.ToMs - s.FromMs)
				machineSeconds += ms / 1000
				labSeconds += within * s.LabCPUSeconds
				linksSeconds += within * s.LinksCPUSeconds
				if within > 0.5 {
					step.RelayLateP99Ms = max(step.RelayLateP99Ms, s.RelayLateP99Ms)
				}
				if s.FromMs <= (fromMs+toMs)/2 {
					step.Phase = s.Phase
				}
			}
		}
		if allMs > 0 {
			busy = append(busy, math.Round(1000*busyMs/allMs)/1000)
		}
	}
	slices.Sort(busy)
	if len(busy) > 0 {
		step.MedianBusy = busy[len(busy)/2]
		step.MostBusy = busy[len(busy)-1]
		step.PlayerCores = math.Round(100*(labSeconds-linksSeconds)/machineSeconds) / 100
		step.LinksCores = math.Round(100*linksSeconds/machineSeconds) / 100
	}
}
