package check

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/outage"
)

// checkVisible is the fourth promise. A read that starts 10 s after an acknowledgement must not get
// anything older, from a box that for those 10 s ran and could reach the publisher's box and a copy.
//
// A workload's read that is refused, or times out, counts as failed and not as a violation, since overload
// can explain it. A probe has asked again and again for 10 s, so it has no such excuse.
func (c *checker) checkVisible(row history.Row) {
	var got string
	switch {
	case row.Phase == history.Closing || row.Outcome == history.Wrong:
		return
	case row.Outcome == history.OK:
		if len(c.puts[row.Object]) < 2 {
			return
		}
	case row.Status == http.StatusNotFound && row.Bytes == 0:
		got = "a 404"
	case row.Object == history.ProbeName:
		got = "no answer (" + row.Note + ")"
	default:
		return
	}
	box := cmp.Or(row.FirstFrom, row.AnsweredBy, row.Box)
	window := outage.Span{From: row.Due - VisibleWithin, To: row.End()}
	for _, p := range slices.Backward(c.puts[row.Object]) {
		if p.acked && p.version > row.Version && p.span.To <= window.From && c.couldReach(box, p, window) {
			c.violate(Visible, "%s got %s from %s, %s after version %d was acknowledged", describe(row),
				cmp.Or(got, fmt.Sprint("version ", row.Version)), box, seconds(row.Due-p.span.To), p.version)
			return
		}
	}
}

func (c *checker) couldReach(box string, p *publish, during outage.Span) bool {
	if !c.outages.Reaches(box, p.box, during) {
		return false
	} else if c.caches { // their copy is at an origin, which any cut may hide
		return !slices.ContainsFunc(c.outages.Cuts(), during.Overlaps)
	}
	return slices.ContainsFunc(c.copies[p.fingerprint], func(h *holding) bool {
		return h.possible.From <= during.From && h.certain.To >= during.To && c.outages.Reaches(box, h.box, during)
	})
}
