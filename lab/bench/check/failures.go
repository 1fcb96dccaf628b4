package check

import (
	"fmt"
	"slices"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

// failures divides the failed reads into those that nothing could have served, and the rest.
type failures struct {
	reads, noBox, noCopy, avoidable int
}

func (f *failures) add(more failures) {
	*f = failures{f.reads + more.reads, f.noBox + more.noBox, f.noCopy + more.noCopy, f.avoidable + more.avoidable}
}

func (c *checker) countFailure(row history.Row) {
	if row.Op != workload.Get || row.Outcome == history.Unscored {
		return
	} else if c.failures.reads++; row.Outcome == history.OK {
		return
	}
	during := outage.Span{From: row.Due, To: row.End()}
	hasRunningBox := func(s workload.Site) bool {
		return s.Name == workload.SiteOf(row.Box) && slices.ContainsFunc(s.BoxNames(), func(box string) bool { return c.outages.Running(box, during) })
	}
	switch {
	case !slices.ContainsFunc(c.sites, hasRunningBox):
		c.failures.noBox++
	case !slices.ContainsFunc(c.puts[row.Object], func(p *publish) bool { return c.couldServe(row, p, during) }):
		c.failures.noCopy++
	default:
		c.failures.avoidable++
	}
}

// couldServe reports whether a version that the client would take had a floor copy within its site's reach.
func (c *checker) couldServe(row history.Row, p *publish, during outage.Span) bool {
	if !p.acked || p.span.To > row.Due || p.version < row.MinVersion {
		return false
	}
	return slices.ContainsFunc(c.copies[p.fingerprint], func(h *holding) bool {
		return h.possible.From <= during.From && h.certain.To >= during.To && c.outages.Running(h.box, during) && c.outages.Connected(row.Box, h.box, during)
	})
}

func (f failures) String() string {
	return fmt.Sprintf("of %d reads, warmup included, %d failed at a site with no running box, %d with no floor copy in reach, and %d (%.4f%%) with both",
		f.reads, f.noBox, f.noCopy, f.avoidable, 100*float64(f.avoidable)/float64(f.reads))
}
