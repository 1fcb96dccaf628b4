package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/bench/report/chart"
)

// A section is one part of the report, in either form. Its fields are exported for the page's template.
type section struct {
	Title    string
	Problems []string
	Tables   []table
	Legend   []chart.Key
	Plots    []plot
}

type table struct {
	Title, Note string
	Header      []string
	Rows        [][]cell
}

type cell struct {
	Text string
	Miss bool
}

func (r *Report) sections() (sections []section) {
	verdicts := section{Title: "Side by side"}
	for _, label := range r.labels {
		if t, ok := r.verdict(label); ok {
			verdicts.Tables = append(verdicts.Tables, t)
		}
	}
	for _, c := range r.contests {
		s := section{Title: c.workload, Problems: c.problems(), Tables: []table{c.everyRun(), c.byPhase(), c.byClass(), c.byAge(), c.slowReads(), c.busiestUplinks()}}
		if t := c.flashCrowd(); len(t.Rows) > 0 {
			s.Tables = append(s.Tables, t)
		}
		s.Legend, s.Plots = r.plots(c)
		verdicts.Problems = append(verdicts.Problems, c.warnings()...)
		sections = append(sections, s)
	}
	if len(verdicts.Tables) > 0 {
		sections = slices.Insert(sections, 0, verdicts)
	}
	return sections
}

// eachRun visits the runs with the names that they have in the report.
func (c contest) eachRun(visit func(name string, r *run)) {
	for _, e := range c.entries {
		for i, r := range e {
			visit(fmt.Sprintf("%s %d", e.label(), i+1), r)
		}
	}
}

func (c contest) problems() (problems []string) {
	c.eachRun(func(name string, r *run) {
		if len(r.Violations) > 0 {
			problems = append(problems, fmt.Sprintf("%s broke a promise (1 of %d): %s", name, len(r.Violations), r.Violations[0]))
		}
		if r.Lab.Bottleneck {
			problems = append(problems, fmt.Sprintf("%s was spoiled by the lab, and counts in no median or ratio: %s",
				name, strings.Join(r.Lab.Reasons, "; ")))
		}
	})
	return problems
}

// warnings go beside the ratios, so that nobody reads those without them.
func (c contest) warnings() (warnings []string) {
	var spoiled []string
	broken := false
	for _, e := range c.entries {
		if n := len(e) - len(e.counted()); n > 0 {
			spoiled = append(spoiled, fmt.Sprintf("%d of %d of %s", n, len(e), e.label()))
		}
		broken = broken || slices.ContainsFunc(e, func(r *run) bool { return len(r.Violations) > 0 })
	}
	if broken {
		warnings = append(warnings, "Some runs of "+c.workload+" broke a promise: see below.")
	}
	if len(spoiled) > 0 {
		warnings = append(warnings, fmt.Sprintf("The lab spoiled some runs of %s, which are left out: %s.", c.workload, strings.Join(spoiled, ", ")))
	}
	return warnings
}

func (c contest) everyRun() table {
	t := table{Title: "Every run", Header: []string{"run"},
		Note: "Riders use " + ridersOf(slices.Concat(c.entries...)) + ". Waits are of live reads after the warmup." +
			" ∞ fell on a failed read. Stale leaves out cuts; bytes between sites include the warmup."}
	for _, m := range runMeasures() {
		t.Header = append(t.Header, m.name)
	}
	c.eachRun(func(name string, r *run) {
		if r.Lab.Bottleneck {
			name += " (spoiled)"
		}
		row := []cell{{Text: name}}
		for _, m := range runMeasures() {
			row = append(row, cell{Text: number(m.of(r))})
		}
		t.Rows = append(t.Rows, row)
	})
	return t
}

func (c contest) byPhase() table {
	phases := c.entries[0][0].PhaseOrder
	t := table{
		Title:  "By phase",
		Note:   "The p99 wait in ms / MB between sites. Medians of the runs that count.",
		Header: append([]string{"system"}, phases...),
	}
	for _, e := range c.entries {
		row := []cell{{Text: e.label()}}
		for _, phase := range phases {
			p99 := e.median(func(r *run) float64 { return value(r.Phases[phase].LiveWait.P99, r.Phases[phase].Failed) })
			mb := e.median(func(r *run) float64 { return float64(r.Phases[phase].IntersiteBytes) / 1e6 })
			row = append(row, cell{Text: number(p99) + " / " + number(mb)})
		}
		t.Rows = append(t.Rows, row)
	}
	return t
}

func (c contest) flashCrowd() table {
	t := table{Header: []string{"run", "sites", "slowest first copy s", "allowed s", "everywhere s", "copies, median site", "copies, worst site", "others' p99 before ms", "during ms"},
		Note: "A site's first copy is its first whole read, and is allowed three times what the slowest uplink needs, plus 1 s. " +
			"Everywhere is from the acknowledgement to the last of those, so it includes waiting for someone to ask. " +
			"Copies are an estimate: what an uplink brought in above its earlier rate, until 2 s after its first copy. Other traffic blurs that, most in large sites."}
	c.eachRun(func(name string, r *run) {
		f := r.flash
		if f == nil {
			return
		}
		allowed := 3*f.oneCopy.Seconds() + 1
		t.Title = "Flash crowd on " + f.object
		t.Rows = append(t.Rows, []cell{
			{Text: name}, {Text: fmt.Sprintf("%d of %d", f.sites, len(r.timeline.UplinkMbit))},
			{number(f.slowestFirst.Seconds()), f.slowestFirst.Seconds() > allowed}, {Text: number(allowed)}, {Text: number(f.everywhere.Seconds())},
			{Text: number(median(f.copies))}, {Text: number(slices.Max(f.copies))},
			{Text: number(f.calmP99)}, {number(f.crowdP99), f.crowdP99 > math.Max(2*f.calmP99, f.calmP99+25)},
		})
	})
	return t
}

// Markdown gives the report's tables, padded so that they also read well in a terminal.
func (r *Report) Markdown() string {
	var out strings.Builder
	for _, s := range r.sections() {
		fmt.Fprintf(&out, "## %s\n\n", s.Title)
		for _, problem := range s.Problems {
			fmt.Fprintf(&out, "**%s**\n\n", problem)
		}
		for _, t := range s.Tables {
			fmt.Fprintf(&out, "### %s\n\n%s\n\n%s\n", t.Title, t.Note, t.markdown())
		}
	}
	return out.String()
}

func (t table) markdown() string {
	lines := [][]string{t.Header}
	for _, row := range t.Rows {
		var line []string
		for _, c := range row {
			if c.Miss {
				c.Text += " ✗"
			}
			line = append(line, c.Text)
		}
		lines = append(lines, line)
	}
	widths := make([]int, len(t.Header))
	for _, line := range lines {
		for i, text := range line {
			widths[i] = max(widths[i], 3, len([]rune(text)))
		}
	}
	var out strings.Builder
	for n, line := range lines {
		fmt.Fprintf(&out, "| %-*s |", widths[0], line[0])
		for i := 1; i < len(line); i++ {
			fmt.Fprintf(&out, " %*s |", widths[i], line[i])
		}
		if n == 0 {
			fmt.Fprintf(&out, "\n| %s |", strings.Repeat("-", widths[0]))
			for _, width := range widths[1:] {
				fmt.Fprintf(&out, " %s: |", strings.Repeat("-", width-1))
			}
		}
		out.WriteString("\n")
	}
	return out.String()
}
