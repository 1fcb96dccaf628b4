package figures

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Summarise writes the report for a person to read.
func (r *Report) Summarise(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, r.System+"\treads\tfailed\tstale\tp50\tp99\tp99.9\tlive p99\tworst site p99\tfinish p99\tbox/site/remote %\tserved MB\tintersite MB\t")
	row := func(name string, f Figures) {
		share := func(source string) float64 { return 100 * float64(f.Sources[source]) / float64(max(1, f.Reads)) }
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s %s\t%s\t%.1f/%.1f/%.1f\t%.1f\t%.1f\t\n", name, f.Reads, f.Failed, f.Stale,
			show(f.Wait.P50), show(f.Wait.P99), show(f.Wait.P999), show(f.LiveWait.P99), f.WorstSite, show(f.WorstSiteP99), show(f.Finish.P99),
			share("box"), share("site"), share("remote"), float64(f.ServedBytes)/1e6, float64(f.IntersiteBytes)/1e6)
	}
	for _, name := range r.PhaseOrder {
		row(name, r.Phases[name])
	}
	row("total", r.Total)
	table.Flush()

	t := r.Total
	t.summariseParts(out)
	var groups []string
	for _, g := range t.Slowest {
		groups = append(groups, fmt.Sprintf("%d %s, %s", g.Reads, g.Source, g.Size))
	}
	fmt.Fprintf(out, "\nTimes are in ms; a dash fell on a failure, or had nothing to time.\nSlowest 1%%: %s\n", strings.Join(groups, "; "))
	r.summariseExplanation(out)
	fmt.Fprintf(out, "Publishes: %d, %d failed; acknowledged in %s (p50), %s (p99); visible everywhere in %s (p50), %s (max), with %d of %d probes skipped\n",
		t.Publishes, t.PublishesFailed, show(t.Publish.P50), show(t.Publish.P99), show(t.Visible.P50), show(t.Visible.Max), t.ProbesSkipped, t.Probes)
	if kept, ok := r.Counters["tidewater_kept_remote_bytes_total"]; ok {
		fmt.Fprintf(out, "Trusted holders: %.1f of the MB between sites, by their own count\n", kept/1e6)
	}
	r.summariseAhead(out)
	fmt.Fprintf(out, "Screens: %d; whole in %s (p50), %s (p99)\n", t.Screens, show(t.ScreenWait.P50), show(t.ScreenWait.P99))
	if r.Radio != "" {
		fmt.Fprintf(out, "Each reader had a radio link of %s\n", r.Radio)
	}
	if t.Calls > 0 {
		fmt.Fprintf(out, "Calls: %d, %d failed; answered in %s (p50), %s (p99)\n", t.Calls, t.CallsFailed, show(t.Call.P50), show(t.Call.P99))
	}
	if c := r.Connections; c.Opened > 0 {
		fmt.Fprintf(out, "Riders: HTTP/2, on %d connections, %d of them resumed; %d open at most; %d dropped by a box\n", c.Opened, c.Resumed, c.MostOpen, c.Dropped)
	}
	fmt.Fprintf(out, "System: %.1f s of CPU, %.0f MB in its largest process, and at most %.0f MB that can't be reclaimed\n",
		t.CPUSeconds, t.PeakRSSMB, t.AnonMB)
	fmt.Fprintf(out, "Lab: %.1f s of CPU; player late by %s and links by %.2f (p99); machine %.0f%% busy, %.1f%% stolen\n",
		r.Lab.CPUSeconds, show(r.Lab.Late.P99), r.Lab.RelayLateP99Ms, 100*r.Lab.MachineBusy, 100*r.Lab.MachineStolen)
	if r.Lab.Bottleneck {
		fmt.Fprintf(out, "THE LAB WAS A BOTTLENECK, so don't trust the times: %s\n", strings.Join(r.Lab.Reasons, "; "))
	}
	for _, note := range r.Notes {
		fmt.Fprintln(out, "Note:", note)
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(out, "VIOLATION", violation)
	}
	if len(r.Gaps) > 0 {
		fmt.Fprintln(out, "THE RECORD IS INCOMPLETE:", strings.Join(r.Gaps, "; "))
	}
	if len(r.Violations) == 0 && len(r.Gaps) > 0 {
		fmt.Fprintln(out, "What was recorded shows no broken promise.")
	} else if len(r.Violations) == 0 {
		fmt.Fprintln(out, "No promise was broken.")
	}
}

// summariseParts tabulates the reads by class and by age, and leaves out a division that divides nothing.
func (f Figures) summariseParts(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	tabulate := func(title string, parts []Part) {
		if len(parts) < 2 {
			return
		}
		fmt.Fprintf(table, "\n%s\treads\tfailed\tunscored\tstale\tstale for p50\tp99\twait p50\tp99\t\n", title)
		for _, p := range parts {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t\n", p.Name, p.Reads, p.Failed, p.Unscored, p.Stale,
				show(p.StaleFor.P50), show(p.StaleFor.P99), show(p.Wait.P50), show(p.Wait.P99))
		}
	}
	tabulate("class", f.LargestClasses())
	tabulate("since the publish", f.Ages)
	table.Flush()
}

func (r *Report) summariseExplanation(out io.Writer) {
	const uplinksShown = 5
	var causes, uplinks []string
	for _, c := range r.Total.Causes {
		causes = append(causes, fmt.Sprintf("%d %s (median %s)", c.Reads, c.Cause, show(c.WaitMs)))
	}
	for _, u := range r.Total.Uplinks[:min(uplinksShown, len(r.Total.Uplinks))] {
		uplinks = append(uplinks, fmt.Sprintf("%s %.0f/%.0f of %.0f", u.Site, u.InMbit, u.OutMbit, u.CapMbit))
	}
	if len(causes) > 0 {
		fmt.Fprintf(out, "Why: %s\n", strings.Join(causes, "; "))
	}
	fmt.Fprintf(out, "Fullest uplinks, Mbit/s in/out in their busiest 10 s: %s\n", strings.Join(uplinks, "; "))
	if b := r.Bounds; b != nil {
		fmt.Fprintf(out, "Bounds on p99: %.1f for a planner that knows the future, on %.0f MB to this run's %.0f; %.1f for the links alone\n",
			b.Planner.P99Ms, float64(b.Planner.IntersiteBytes)/1e6, float64(r.ScoredIntersiteBytes())/1e6, b.LinksAlone.P99Ms)
	}
}

func show(ms Ms) string {
	switch {
	case ms == nil:
		return "-"
	case *ms < 10:
		return fmt.Sprintf("%.2f", *ms)
	}
	return fmt.Sprintf("%.1f", *ms)
}
