package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/observe/usage"
)

// silentNamed is how many of the boxes that did not answer top names. Its JSON has them all.
const silentNamed = 10

func top(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "top",
		Short:   "Show what was read in the last day or week, by site, bucket and name",
		Long:    "Show what was read in the last day or week, by site, bucket and name. Each box keeps its own figures, so one that doesn't answer is not counted.\nHITS were on the rider's box, and IN SITE adds those on another box of its site. A wait is the box's own time to the start of its answer.",
		Example: "  tidewater top\n  tidewater top --last week --bucket replays\n  tidewater top --site arena --last 3h --rows 50",
		Args:    arguments(0, 0),
	}
	last := cmd.Flags().String("last", "day", "how far back to go: day, week, or hours such as 6h")
	site := cmd.Flags().String("site", "", "count only the reads at this site")
	bucket := cmd.Flags().String("bucket", "", "count only the reads of this bucket")
	rows := cmd.Flags().Int("rows", 20, "how many sites, buckets and names to list; JSON has every site and bucket")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		hours, err := parseHours(*last)
		if err != nil {
			return err
		}
		if *rows < 1 || *rows > usage.MaxNamesShown {
			return fmt.Errorf("--rows is from 1 to %d", usage.MaxNamesShown)
		}
		query := url.Values{"hours": {strconv.Itoa(hours)}, "names": {strconv.Itoa(*rows)}, "site": {*site}, "bucket": {*bucket}}
		var report usage.Report
		if err := in.admin(cmd.Context(), http.MethodGet, "/v1/top?"+query.Encode(), nil, &report); err != nil {
			return err
		}
		if silent := report.Silent; len(silent) > 0 {
			const warning = "warning: %d of %d boxes did not answer, and their reads are not counted; among them: %v\n"
			fmt.Fprintf(in.errOut, warning, len(silent), report.Boxes, silent[:min(len(silent), silentNamed)])
		}
		return in.show(report, func(w io.Writer) { showTop(w, report, *rows) })
	}
	return cmd
}

func parseHours(last string) (int, error) {
	if hours, ok := map[string]int{"hour": 1, "day": 24, "week": usage.MaxHours}[last]; ok {
		return hours, nil
	}
	span, err := time.ParseDuration(last)
	if err != nil || span%time.Hour != 0 || span < time.Hour || span > usage.MaxHours*time.Hour {
		return 0, fmt.Errorf("--last is day, week, or whole hours from 1h to %dh, not %q", usage.MaxHours, last)
	}
	return int(span / time.Hour), nil
}

func showTop(w io.Writer, report usage.Report, most int) {
	fmt.Fprintf(w, "Reads since %s, at %d boxes\n", report.Since.Local().Format("Mon 2 Jan 15:04 MST"), report.Boxes-len(report.Silent))
	if report.Total.Reads == 0 {
		fmt.Fprintln(w, "Nothing was read.")
		return
	}
	report.Total.Name = "(all)"
	showUsage(w, "SITE", append([]usage.Row{report.Total}, report.Sites...), most+1)
	showUsage(w, "BUCKET", report.Buckets, most)
	showUsage(w, "NAME", report.Names, most)
}

// showUsage puts the name last, since it may be of any length.
func showUsage(w io.Writer, title string, rows []usage.Row, most int) {
	fmt.Fprintf(w, "\nREADS\tBYTES\tHITS\tIN SITE\tWAIT P50\tWAIT P99\t%s\n", title)
	for _, r := range rows[:min(len(rows), most)] {
		cells := []string{
			humanize.Comma(int64(r.Reads)), humanize.Bytes(r.Bytes),
			shareOf(r.Hits, r.Reads), shareOf(r.Hits+r.SiteHits, r.Reads),
			waitBound(r.P50Ms), waitBound(r.P99Ms),
			forTerminal(r.Name),
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
	if len(rows) > most {
		fmt.Fprintf(w, "and %d more; see --rows or --json\n", len(rows)-most)
	}
}

func shareOf(part, whole uint64) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}

func waitBound(ms float64) string {
	if ms == 0 {
		return "-"
	}
	return fmt.Sprintf("≤ %g ms", ms)
}

// forTerminal quotes text that could move the cursor, or pass for another row.
func forTerminal(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
