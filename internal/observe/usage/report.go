package usage

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// MaxNamesShown is about as many as one box gives.
const MaxNamesShown = 300

// A Report is what `tidewater top` prints. Hours has the oldest first, and the other lists the most read.
type Report struct {
	Since time.Time `json:"since"`
	// Boxes is how many were to be asked. The reads at those that are Silent are not counted.
	Boxes   int          `json:"boxes"`
	Silent  []roster.Box `json:"silent"`
	Total   Row          `json:"total"`
	Hours   []Row        `json:"hours"`
	Sites   []Row        `json:"sites"`
	Buckets []Row        `json:"buckets"`
	// A name's figures leave out the boxes and hours in which it was not among the busiest.
	Names []Row `json:"names"`
}

// A Row is the reads of one site, bucket or name. An hour's name is its start, as in RFC 3339.
type Row struct {
	Name  string `json:"name,omitempty"`
	Reads uint64 `json:"reads"`
	Bytes uint64 `json:"bytes"`
	// Hits had their first bytes on the box that was asked, and SiteHits on another of its site.
	Hits     uint64 `json:"hits"`
	SiteHits uint64 `json:"site_hits"`
	// The waits are upper bounds, which double from a quarter of a millisecond.
	P50Ms float64 `json:"wait_p50_ms"`
	P99Ms float64 `json:"wait_p99_ms"`
}

// Report lays the totals out, with so many of the names that are visible.
func (t *Totals) Report(names int, isVisible func(object.Name) bool) Report {
	report := Report{
		Since:   t.question.From.start(),
		Boxes:   len(t.members),
		Silent:  []roster.Box{},
		Total:   sumOf(t.hours).row(""),
		Sites:   t.sites.rows(),
		Buckets: t.sheet.Buckets.rows(),
		Names:   []Row{},
	}
	for _, m := range t.members {
		if !t.counted[m.Box] {
			report.Silent = append(report.Silent, m.Box)
		}
	}
	for i, f := range t.hours {
		start := (t.question.From + hour(i)).start()
		report.Hours = append(report.Hours, f.row(start.Format(time.RFC3339)))
	}
	for _, name := range t.sheet.Names.busiest() {
		if len(report.Names) < names && isVisible(object.Name(name)) {
			report.Names = append(report.Names, t.sheet.Names[name].row(name))
		}
	}
	return report
}

func (t table) rows() []Row {
	rows := []Row{}
	for _, key := range t.busiest() {
		rows = append(rows, t[key].row(key))
	}
	return rows
}

func (f figures) row(name string) Row {
	milliseconds := func(percent uint64) float64 { return float64(f.Waits.Percentile(percent)) / float64(time.Millisecond) }
	return Row{Name: name, Reads: f.Reads, Bytes: f.Bytes, Hits: f.Hits, SiteHits: f.SiteHits, P50Ms: milliseconds(50), P99Ms: milliseconds(99)}
}
