package report

import (
	"math"
	"os"
	"path/filepath"
	"strings"

	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/report/chart"
)

// aloneStyle is what the page's style sheet would give a chart, for one in a file of its own.
const aloneStyle = `<style>text { font: 11px sans-serif; fill: #555 } .grid { stroke: #ddd }
.rule { stroke: #777; stroke-width: .5; stroke-dasharray: 2 3 } .line { fill: none; stroke-width: 1.4 }
.c0 { stroke: #0072b2 } .c1 { stroke: #e69f00 } .c2 { stroke: #009e73 } .c3 { stroke: #cc79a7 } .c4 { stroke: #d55e00 } .c5 { stroke: #777 }
</style><rect width="100%" height="100%" fill="#fff"/>`

// WriteWaits draws the live reads' p99 and median over time, in waits.svg. It needs no history, so it suits a run of any size.
func WriteWaits(r *figures.Report, dir string) error {
	c := chart.Chart{X: chart.Axis{Label: "seconds"}, Y: chart.Axis{Label: "wait of live reads, ms: p99 and median", Log: true},
		Lines: []chart.Line{{Name: "p99"}, {Name: "median", Colour: 1}}}
	phase := ""
	for _, step := range r.Steps {
		if step.Phase != phase {
			phase = step.Phase
			c.Rules = append(c.Rules, chart.Mark{At: step.FromS, Name: step.Phase})
		}
		for i, wait := range []figures.Ms{step.LiveWait.P99, step.LiveWait.P50} {
			point := chart.Point{X: step.FromS + figures.StepLength.Seconds()/2, Y: math.Inf(1)}
			if wait != nil {
				point.Y = *wait
			} else if step.Reads == 0 {
				point.Y = math.NaN()
			}
			c.Lines[i].Points = append(c.Lines[i].Points, point)
		}
	}
	return writeAlone(c, filepath.Join(dir, "waits.svg"))
}

// writeAlone saves a chart as a file that needs no page.
func writeAlone(c chart.Chart, path string) error {
	open, rest, _ := strings.Cut(c.SVG(), ">")
	return os.WriteFile(path, []byte(open+` xmlns="http://www.w3.org/2000/svg">`+aloneStyle+rest+"\n"), 0o644)
}
