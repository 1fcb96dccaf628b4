package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/report/chart"
	"harborline.example/tidewater/lab/bench/workload"
)

//go:embed page.html.tmpl
var pageTemplate string

// colours is how many the page's style sheet has.
const colours = 6

type plot struct {
	Title string
	SVG   template.HTML
}

func (r *Report) page() ([]byte, error) {
	t, err := template.New("page").Parse(pageTemplate)
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	err = t.Execute(&page, r.sections())
	return page.Bytes(), err
}

func (r *Report) colour(label string) int { return slices.Index(r.labels, label) % colours }

// A series is the points of one run's line.
type series func(*run) []chart.Point

func (r *Report) plots(c contest) (legend []chart.Key, plots []plot) {
	for _, e := range c.entries {
		legend = append(legend, chart.Key{Name: e.label(), Colour: r.colour(e.label())})
	}
	// add draws the first series solid, and a second dashed.
	add := func(title string, base chart.Chart, y chart.Axis, all ...series) {
		base.Y = y
		for i, points := range all {
			c.eachRun(func(name string, run *run) {
				base.Lines = append(base.Lines, chart.Line{Name: name, Colour: r.colour(run.label), Dashed: i > 0, Points: points(run)})
			})
		}
		plots = append(plots, plot{title, template.HTML(base.SVG())})
	}
	clock := c.entries[0][0].clockChart()
	wait := chart.Axis{Label: "ms", Log: true}

	add("Wait over time: p99, and p50 dashed", clock, wait,
		func(r *run) []chart.Point { return evenly(r.p99, r.step.Seconds()/2, r.step.Seconds()) },
		func(r *run) []chart.Point { return evenly(r.p50, r.step.Seconds()/2, r.step.Seconds()) })
	plots = append(plots, plot{"Waits after the warmup", template.HTML(r.distribution(c).SVG())})
	add("Bytes between sites", clock, chart.Axis{Label: "MB/s"},
		sampled(func(_ *run, s history.Sample) float64 { return float64(s.IntersiteBytes) / 1000 / (s.ToMs - s.FromMs) }))
	add("The fullest uplink, in either direction", clock, chart.Axis{Label: "% of its cap"}, sampled(fullestUplink))
	add("Bytes on disks above the floor, and the floor dashed", clock, chart.Axis{Label: "MB (Varnish's are in memory, unseen)"},
		sampled(func(_ *run, s history.Sample) float64 { return unlessZero(s.OtherBytes) / 1e6 }),
		sampled(func(_ *run, s history.Sample) float64 { return unlessZero(s.FloorBytes) / 1e6 }))
	add("Files on disks above the floor, and floor copies dashed", clock, chart.Axis{Label: "thousands"},
		sampled(func(_ *run, s history.Sample) float64 { return unlessZero(s.OtherFiles) / 1e3 }),
		sampled(func(_ *run, s history.Sample) float64 { return unlessZero(s.FloorCopies) / 1e3 }))
	add("Each site's p99 wait", chart.Chart{X: chart.Axis{Label: "sites, best first"}}, wait, func(r *run) []chart.Point { return evenly(r.siteP99, 1, 1) })
	add("Processor time of the system", clock, chart.Axis{Label: "cores"},
		sampled(func(_ *run, s history.Sample) float64 { return 1000 * s.CPUSeconds / (s.ToMs - s.FromMs) }))
	return legend, plots
}

// clockChart is an empty chart over the run's time, with its phases and faults marked.
func (r *run) clockChart() chart.Chart {
	c := chart.Chart{X: chart.Axis{Label: "seconds"}}
	end := 0.0
	for _, s := range r.timeline.Samples {
		end = s.ToMs / 1000
		if len(c.Rules) == 0 || c.Rules[len(c.Rules)-1].Name != s.Phase {
			c.Rules = append(c.Rules, chart.Mark{At: s.FromMs / 1000, Name: s.Phase})
		}
	}
	for _, cut := range cutsIn(r.faults) {
		c.Bands = append(c.Bands, chart.Band{From: cut.from.Seconds(), To: cut.to.Seconds(), Name: cut.name})
	}
	for _, f := range r.faults {
		if at := f.Began.Seconds(); f.Op.OnBox() && f.Op != workload.Start && f.Op != workload.Resume && f.Op != workload.Recover && at <= end {
			c.Marks = append(c.Marks, chart.Mark{At: at, Name: fmt.Sprintf("%s %s at %.1f s", f.Op, f.Box, at)})
		}
	}
	return c
}

func evenly(values []float64, first, step float64) (points []chart.Point) {
	for i, v := range values {
		points = append(points, chart.Point{X: first + float64(i)*step, Y: v})
	}
	return points
}

func sampled(of func(*run, history.Sample) float64) series {
	// A change of phase can leave a sliver of a sample, whose rates would be noise.
	const shortestMs = 300
	return func(r *run) (points []chart.Point) {
		for _, s := range r.timeline.Samples {
			if s.ToMs-s.FromMs >= shortestMs {
				points = append(points, chart.Point{X: (s.FromMs + s.ToMs) / 2000, Y: of(r, s)})
			}
		}
		return points
	}
}

func fullestUplink(r *run, s history.Sample) (percent float64) {
	for site, mbit := range r.timeline.UplinkMbit {
		percent = max(percent, 100*float64(max(s.In[site], s.Out[site]))*8/1000/(s.ToMs-s.FromMs)/mbit)
	}
	return percent
}

// unlessZero leaves a gap where a system has nothing of the kind.
func unlessZero(n int64) float64 {
	if n == 0 {
		return math.NaN()
	}
	return float64(n)
}
