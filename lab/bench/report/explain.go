package report

import (
	"fmt"
	"slices"

	"harborline.example/tidewater/lab/bench/causes"
	"harborline.example/tidewater/lab/bench/figures"
)

func (c contest) slowReads() table {
	var seen []causes.Cause
	c.eachRun(func(_ string, r *run) {
		for _, cause := range r.Total.Causes {
			if !slices.Contains(seen, cause.Cause) {
				seen = append(seen, cause.Cause)
			}
		}
	})
	t := table{Title: "Why the slowest 1% were slow", Header: []string{"run", "p99 ms", "planner's", "links alone"},
		Note: "Each cause's share of those reads, in %, after the warmup. The planner knows each phase's reads, and has the run's disks and bytes. " +
			"The links alone have disks without limit, and fetch nothing ahead."}
	for _, cause := range seen {
		t.Header = append(t.Header, string(cause))
	}
	c.eachRun(func(name string, r *run) {
		row := []cell{{Text: name}, {Text: number(value(r.Total.Wait.P99, r.Total.Failed))}, {Text: "-"}, {Text: "-"}}
		if r.Bounds != nil {
			row[2].Text = number(r.Bounds.Planner.P99Ms)
			row[3].Text = number(r.Bounds.LinksAlone.P99Ms)
		}
		reads := map[causes.Cause]int{}
		all := 0
		for _, cause := range r.Total.Causes {
			reads[cause.Cause] = cause.Reads
			all += cause.Reads
		}
		for _, cause := range seen {
			row = append(row, cell{Text: fmt.Sprintf("%.0f", 100*float64(reads[cause])/float64(max(1, all)))})
		}
		t.Rows = append(t.Rows, row)
	})
	return t
}

// mostUplinkRows keeps the table readable for a large network. report.json has every site.
const mostUplinkRows = 40

func (c contest) busiestUplinks() table {
	t := table{Title: "Each uplink's busiest 10 s", Header: []string{"site", "cap"},
		Note: "Mbit/s in / out, after the warmup, the fullest first. Medians of the runs."}
	for _, e := range c.entries {
		t.Header = append(t.Header, e.label())
	}
	uplinks := c.entries[0][0].Total.Uplinks
	for _, uplink := range uplinks[:min(mostUplinkRows, len(uplinks))] {
		in := func(r *run) figures.Uplink {
			for _, u := range r.Total.Uplinks {
				if u.Site == uplink.Site {
					return u
				}
			}
			return figures.Uplink{}
		}
		row := []cell{{Text: uplink.Site}, {Text: number(uplink.CapMbit)}}
		for _, e := range c.entries {
			row = append(row, cell{Text: number(e.median(func(r *run) float64 { return in(r).InMbit })) + " / " +
				number(e.median(func(r *run) float64 { return in(r).OutMbit }))})
		}
		t.Rows = append(t.Rows, row)
	}
	return t
}
