package chart

import (
	"encoding/xml"
	"math"
	"strings"
	"testing"
)

func TestAwkwardValuesStillMakeADrawing(t *testing.T) {
	for _, log := range []bool{false, true} {
		for _, points := range [][]Point{nil, {{0, 0}}, {{1, 5}, {2, math.NaN()}, {3, math.Inf(1)}}} {
			svg := Chart{Y: Axis{Log: log}, Lines: []Line{{Name: "<a & b>", Points: points}}}.SVG()
			if err := xml.Unmarshal([]byte(svg), new(struct{})); err != nil || strings.Contains(svg, "NaN") || strings.Contains(svg, "Inf") {
				t.Errorf("%v gave %v:\n%s", points, err, svg)
			}
		}
	}
}

func TestALogAxisSpacesDecadesEvenly(t *testing.T) {
	s := Axis{Log: true}.fit([]float64{2, 80}, 0, 200, true)
	if got := s.place(10); math.Abs(got-100) > 1e-9 {
		t.Errorf("10 lies at %v, between 1 at 0 and 100 at 200", got)
	}
}
