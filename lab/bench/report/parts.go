package report

import (
	"math"
	"slices"

	"harborline.example/tidewater/lab/bench/figures"
)

const partsNote = "The p99 wait in ms / the per cent that were stale, of all reads after the warmup. Medians of the runs that count."

func (c contest) byClass() table {
	return c.byPart("By class of object", figures.Figures.LargestClasses)
}

func (c contest) byAge() table {
	return c.byPart("By time since the publish", func(f figures.Figures) []figures.Part { return f.Ages })
}

// byPart has a row for each part that any run has, and a column for each contender.
func (c contest) byPart(title string, divide func(figures.Figures) []figures.Part) table {
	t := table{Title: title, Note: partsNote, Header: []string{"reads"}}
	for _, e := range c.entries {
		t.Header = append(t.Header, e.label())
	}
	var names []string
	c.eachRun(func(_ string, r *run) {
		// A part that earlier runs lacked goes after the one that it follows in this run.
		next := 0
		for _, part := range divide(r.Total) {
			if !slices.Contains(names, part.Name) {
				names = slices.Insert(names, next, part.Name)
			}
			next = slices.Index(names, part.Name) + 1
		}
	})
	for _, name := range names {
		row := []cell{{Text: name}}
		for _, e := range c.entries {
			median := func(of func(figures.Part) float64) string {
				return number(e.median(func(r *run) float64 {
					for _, part := range divide(r.Total) {
						if part.Name == name {
							return of(part)
						}
					}
					return math.NaN()
				}))
			}
			p99 := median(func(p figures.Part) float64 { return value(p.Wait.P99, p.Failed) })
			stale := median(func(p figures.Part) float64 { return 100 * float64(p.Stale) / float64(p.Reads) })
			row = append(row, cell{Text: p99 + " / " + stale})
		}
		t.Rows = append(t.Rows, row)
	}
	return t
}
