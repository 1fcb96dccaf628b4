package check

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

// mostCauses are told apart. The failures that would begin another are still counted as Avoidable.
const mostCauses = 1000

// Failures divides the failed reads, warmup included, into those that nothing could have served, and the rest.
type Failures struct {
	Reads  int `json:"reads"`
	NoBox  int `json:"no_running_box"`
	NoCopy int `json:"no_copy_in_reach"`
	// Avoidable reads had both. Causes divides them, the commonest first.
	Avoidable int            `json:"avoidable"`
	Causes    []FailureCause `json:"causes"`
}

// A FailureCause is the avoidable failures that were alike.
type FailureCause struct {
	Symptom
	Reads int `json:"reads"`
	// Example is one of them.
	Example string `json:"example"`
}

// A Symptom is how a read failed, and when.
type Symptom struct {
	Phase   string          `json:"phase"`
	Live    bool            `json:"live"`
	Outcome history.Outcome `json:"outcome"`
	// Note is the last thing that went wrong, without its addresses and offsets.
	Note string `json:"note"`
}

func (f *Failures) add(more Failures) {
	f.Reads += more.Reads
	f.NoBox += more.NoBox
	f.NoCopy += more.NoCopy
	f.Avoidable += more.Avoidable
	for _, cause := range more.Causes {
		f.addCause(cause)
	}
	slices.SortStableFunc(f.Causes, func(a, b FailureCause) int { return cmp.Compare(b.Reads, a.Reads) })
}

func (f *Failures) addCause(cause FailureCause) {
	i := slices.IndexFunc(f.Causes, func(known FailureCause) bool { return known.Symptom == cause.Symptom })
	if i >= 0 {
		f.Causes[i].Reads += cause.Reads
	} else if len(f.Causes) < mostCauses {
		f.Causes = append(f.Causes, cause)
	}
}

func (c *checker) countFailure(row history.Row) {
	if row.Op != workload.Get || row.Outcome == history.Unscored {
		return
	}
	c.Failures.Reads++
	if row.Outcome == history.OK {
		return
	}
	during := outage.Span{From: row.Due, To: row.End()}
	hasRunningBox := func(s workload.Site) bool {
		return s.Name == workload.SiteOf(row.Box) && slices.ContainsFunc(s.BoxNames(), func(box string) bool { return c.outages.Running(box, during) })
	}
	switch {
	case !slices.ContainsFunc(c.sites, hasRunningBox):
		c.Failures.NoBox++
	case !slices.ContainsFunc(c.puts[row.Object], func(p *publish) bool { return c.couldServe(row, p, during) }):
		c.Failures.NoCopy++
	default:
		c.Failures.Avoidable++
		c.Failures.addCause(FailureCause{
			Symptom: Symptom{Phase: row.Phase, Live: row.Live, Outcome: row.Outcome, Note: c.particulars.ReplaceAllString(row.Note, "N")},
			Reads:   1,
			Example: fmt.Sprintf("%s after %s and %d tries", strings.TrimSuffix(describe(row), ","), seconds(row.Finish), row.Tries),
		})
	}
}

// particulars matches the addresses, offsets and versions in a note, but not the HTTP status that may begin it.
func particulars() *regexp.Regexp { return regexp.MustCompile(`\d[\d.:]{2,}\d|\b\d+:`) }

// couldServe reports whether a version that the client would take had a floor copy within its site's reach.
func (c *checker) couldServe(row history.Row, p *publish, during outage.Span) bool {
	if !p.acked || p.span.To > row.Due || p.version < row.MinVersion {
		return false
	}
	return slices.ContainsFunc(c.copies[p.fingerprint], func(h *holding) bool {
		return h.possible.From <= during.From && h.certain.To >= during.To && c.outages.Running(h.box, during) && c.outages.Connected(row.Box, h.box, during)
	})
}

func (f Failures) String() string {
	return fmt.Sprintf("of %d reads, warmup included, %d failed at a site with no running box, %d with no floor copy in reach, and %d (%.4f%%) with both",
		f.Reads, f.NoBox, f.NoCopy, f.Avoidable, 100*float64(f.Avoidable)/float64(max(1, f.Reads)))
}
