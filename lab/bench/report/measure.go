package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/bench/figures"
)

// A measure is one number of a run. Less is better. It is infinite if it
// fell on a failure, and NaN if there was nothing to measure.
type measure struct {
	name string
	of   func(*run) float64
}

// value tells a percentile that fell on a failure from one with nothing behind it, by whether anything failed.
func value(ms figures.Ms, failures int) float64 {
	if ms != nil {
		return *ms
	} else if failures > 0 {
		return math.Inf(1)
	}
	return math.NaN()
}

func liveP99(r *run) float64      { return value(r.Total.LiveWait.P99, r.Total.Failed) }
func finishP99(r *run) float64    { return value(r.Total.Finish.P99, r.Total.Failed) }
func worstSiteP99(r *run) float64 { return value(r.Total.WorstSiteP99, r.Total.Failed) }
func failedPercent(r *run) float64 {
	return 100 * float64(r.Total.Failed) / float64(r.Total.Reads)
}
func leftPercent(r *run) float64 {
	return 100 * float64(r.Total.Sources["remote"]) / float64(r.Total.Reads)
}
func stalePercent(r *run) float64 { return 100 * r.staleShare }
func intersiteMB(r *run) float64  { return float64(r.Total.IntersiteBytes) / 1e6 }

func runMeasures() []measure {
	return []measure{
		{"mean ms", func(r *run) float64 { return value(r.Total.LiveWait.Mean, r.Total.Failed) }},
		{"p50 ms", func(r *run) float64 { return value(r.Total.LiveWait.P50, r.Total.Failed) }},
		{"p99 ms", liveP99},
		{"p99.9 ms", func(r *run) float64 { return value(r.Total.LiveWait.P999, r.Total.Failed) }},
		{"left the site %", leftPercent},
		{"finish p99 ms", finishP99},
		{"worst site p99 ms", worstSiteP99},
		{"failed %", failedPercent},
		{"stale %", stalePercent},
		{"stale for p99 ms", func(r *run) float64 { return value(r.Total.StaleFor.P99, 0) }},
		{"between sites MB", intersiteMB},
		{"publish p99 ms", func(r *run) float64 { return value(r.Total.Publish.P99, r.Total.PublishesFailed) }},
		{"visible p99 ms", func(r *run) float64 { return value(r.Total.Visible.P99, r.Total.Failed) }},
		{"CPU s", func(r *run) float64 { return r.Total.CPUSeconds }},
		{"peak MB", func(r *run) float64 { return r.Total.PeakRSSMB }},
	}
}

// counted are the runs that the lab did not spoil.
func (e entry) counted() entry {
	return slices.DeleteFunc(slices.Clone(e), func(r *run) bool { return r.Lab.Bottleneck })
}

// median of an entry's runs that count. It is NaN if none does.
func (e entry) median(of func(*run) float64) float64 {
	var values []float64
	for _, r := range e.counted() {
		values = append(values, of(r))
	}
	return median(values)
}

func median(values []float64) float64 {
	values = slices.DeleteFunc(slices.Sorted(slices.Values(values)), math.IsNaN)
	if len(values) == 0 {
		return math.NaN()
	}
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// geometricMean is NaN if any ratio is, so that a workload can't drop out of it unseen.
func geometricMean(ratios []float64) float64 {
	sum := 0.0
	for _, ratio := range ratios {
		sum += math.Log(ratio)
	}
	return math.Exp(sum / float64(len(ratios)))
}

// number shows about three significant digits.
func number(v float64) string {
	switch size := math.Abs(v); {
	case math.IsNaN(v):
		return "–"
	case math.IsInf(v, 0):
		return "∞"
	case size >= 100 || v == 0:
		return fmt.Sprintf("%.0f", v)
	case size >= 10:
		return fmt.Sprintf("%.1f", v)
	case size >= 0.1:
		return fmt.Sprintf("%.2f", v)
	}
	return strings.TrimSuffix(fmt.Sprintf("%.4f", v), "0")
}
