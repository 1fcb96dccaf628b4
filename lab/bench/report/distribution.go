package report

import (
	"fmt"
	"path/filepath"

	"harborline.example/tidewater/lab/bench/report/chart"
)

// distribution draws every percentile of each run's scored waits. A p99 alone hides the cliff
// where the reads that leave their site begin, which may lie on either side of it.
func (r *Report) distribution(c contest) chart.Chart {
	nines := []chart.Mark{{At: 0.301, Name: "50"}, {At: 1, Name: "90"}, {At: 2, Name: "99"}, {At: 3, Name: "99.9"}, {At: 4, Name: "99.99"}}
	drawing := chart.Chart{
		X:     chart.Axis{Label: "percentile", Ticks: nines},
		Y:     chart.Axis{Label: "wait, ms", Log: true},
		Rules: []chart.Mark{{At: 2, Name: "p99"}},
	}
	c.eachRun(func(name string, run *run) {
		line := chart.Line{Name: name, Colour: r.colour(run.label), Points: evenly(run.tail, 0, 1.0/tailSteps)}
		drawing.Lines = append(drawing.Lines, line)
	})
	return drawing
}

// writeDistribution saves the distribution as waits-WORKLOAD.svg.
func (r *Report) writeDistribution(c contest, dir string) error {
	drawing := r.distribution(c)
	for _, e := range c.entries {
		drawing.Legend = append(drawing.Legend, chart.Key{Name: e.label(), Colour: r.colour(e.label())})
	}
	return writeAlone(drawing, filepath.Join(dir, fmt.Sprintf("waits-%s.svg", c.workload)))
}
