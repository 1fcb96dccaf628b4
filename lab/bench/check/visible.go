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
func (c *checker) checkVisible(row history.Row) {
	var got string
	kind := oldVersion
	switch {
	case row.Phase == history.Closing || row.Outcome == history.Wrong:
		return
	case row.Outcome == history.OK:
		if len(c.puts[row.Object]) < 2 {
			return
		}
	case row.Status == http.StatusNotFound && row.Bytes == 0:
		got = "a 404"
		kind = falseAbsence
	case row.Object == history.ProbeName:
		got = "no answer (" + row.Note + ")"
		kind = notServed
	default:
		c.checkServed(row)
		return
	}
	box := cmp.Or(row.FirstFrom, row.AnsweredBy, row.Box)
	window := outage.Span{From: row.Due - VisibleWithin, To: row.End()}
	for _, p := range slices.Backward(c.puts[row.Object]) {
		if p.acked && p.version > row.Version && p.span.To <= window.From && c.couldReach(box, p, window) {
			c.violateAs(kind, Visible, "%s got %s from %s, %s after version %d was acknowledged", describe(row),
				cmp.Or(got, fmt.Sprint("version ", row.Version)), box, seconds(row.Due-p.span.To), p.version)
			return
		}
	}
}

// checkServed is the rest of that promise: a version that a box must have heard of is served while a copy is in reach, in a cut
// too. Overload may explain a refusal, but doesn't excuse it. A read that was still getting bytes when its client gave up was only slow.
func (c *checker) checkServed(row history.Row) {
	wasSlow := row.Outcome == history.Timeout && row.Bytes > 0
	if row.Outcome == history.Unscored || wasSlow {
		return
	}
	window := outage.Span{From: row.Due - VisibleWithin, To: row.End()}
	for _, p := range slices.Backward(c.puts[row.Object]) {
		wouldDo := p.acked && p.version >= max(row.MinVersion, row.Version)
		if wouldDo && p.span.To <= window.From && c.couldStillServe(row.Box, p, window) {
			c.violateAs(notServed, Visible, "%s was not served (%s: %s), with a copy of version %d in reach", describe(row), row.Outcome, row.Note, p.version)
			return
		}
	}
}

// couldStillServe also allows for a box that has lost touch with the publisher's, if it heard of the version first and has run ever since.
func (c *checker) couldStillServe(box string, p *publish, during outage.Span) bool {
	if c.couldReach(box, p, during) {
		return true
	}
	heard := c.outages.Reaches(box, p.box, outage.Span{From: p.span.To, To: p.span.To + VisibleWithin})
	remembers := c.outages.Running(box, outage.Span{From: p.span.To, To: during.To})
	return heard && remembers && !c.caches && c.reachesCopy(box, p, during)
}

func (c *checker) couldReach(box string, p *publish, during outage.Span) bool {
	if !c.outages.Reaches(box, p.box, during) {
		return false
	} else if c.caches { // their copy is at an origin, which any cut may hide
		return !slices.ContainsFunc(c.outages.Cuts(), during.Overlaps)
	}
	return c.reachesCopy(box, p, during)
}

func (c *checker) reachesCopy(box string, p *publish, during outage.Span) bool {
	return slices.ContainsFunc(c.copies[p.fingerprint], func(h *holding) bool {
		return h.possible.From <= during.From && h.certain.To >= during.To && c.outages.Reaches(box, h.box, during)
	})
}
