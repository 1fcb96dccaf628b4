package cli

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
)

// mostNamed is how many boxes or sites one line of the status names.
const mostNamed = 8

func status(in *invocation) *cobra.Command {
	var site string
	cmd := &cobra.Command{Use: "status", Short: "Show what is wrong, the boxes and their versions, the ledger and the disks", Args: arguments(0, 0)}
	cmd.Flags().StringVar(&site, "site", "", "ask only this site's boxes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var s admin.Status
		if err := in.admin(cmd.Context(), http.MethodGet, "/v1/status"+siteQuery(site), nil, &s); err != nil {
			return err
		}
		return in.show(s, func(w io.Writer) {
			fmt.Fprintf(w, "Network  %d boxes in %d sites, as %s sees it\n", s.Boxes, s.Sites, s.Box)
			fmt.Fprintf(w, "Ledger   %s\n", describeLedger(s))
			fmt.Fprintf(w, "Floor    %s\n", describeFloor(s))
			fmt.Fprintf(w, "Disks    %s\n", describeDisks(s.Disks))
			if len(s.Expected) > 0 {
				fmt.Fprintf(w, "Expected %s\n", describeFills(s.Expected))
			}
			showRollout(w, s.Rollout, len(s.Members))
			if s.Waves != nil {
				fmt.Fprintf(w, "Waves    %s\n", describeUpgrade(*s.Waves))
			}
			if s.Upgrading {
				fmt.Fprintln(w, "         the upgrade ends once every box runs this build, or by 'tidewater upgrade finish'")
			}
			if s.Fork != "" {
				fmt.Fprintf(w, "FORK     %s has a signed head of another branch, so publishes are refused. Keep this one by 'tidewater dismiss-fork', or that by 'tidewater recover'\n", s.Fork)
			}
			if len(s.Unrevoked) > 0 {
				fmt.Fprintf(w, "Left     %s: off the roster, but let in until 'tidewater revoke'\n", diagnosis.List(s.Unrevoked, mostNamed))
			}
			showFindings(w, s.Findings)
			showBoxes(w, s)
			if site == "" && s.Asked < s.Boxes {
				fmt.Fprintf(w, "\nAsked %d of %d boxes; ask others with --site\n", s.Asked, s.Boxes)
			}
		})
	}
	return cmd
}

func showRollout(w io.Writer, r diagnosis.Rollout, boxes int) {
	name := func(v diagnosis.Running) string {
		return cmp.Or(printable(v.Version), "no version")
	}
	switch {
	case len(r.Versions) == 0:
		fmt.Fprintln(w, "Version  not known")
		return
	case len(r.Versions) == 1:
		fmt.Fprintf(w, "Version  %s on %d of %d boxes\n", name(r.Versions[0]), len(r.Versions[0].Boxes), boxes)
	default:
		fmt.Fprintf(w, "Upgrade  %d of %d boxes run %s\n", len(r.Versions[0].Boxes), boxes, name(r.Versions[0]))
	}
	for _, v := range r.Versions[1:] {
		fmt.Fprintf(w, "         %d left on %s: %s\n", len(v.Boxes), name(v), diagnosis.List(v.Boxes, mostNamed))
	}
	if len(r.Unknown) > 0 {
		fmt.Fprintf(w, "         %d not heard from: %s\n", len(r.Unknown), diagnosis.List(r.Unknown, mostNamed))
	}
}

func showFindings(w io.Writer, findings []diagnosis.Finding) {
	if len(findings) == 0 {
		fmt.Fprintln(w, "\nNothing is wrong.")
	}
	for _, f := range findings {
		lines := []string{f.Detail, f.Advice}
		if len(f.Sites) > 1 {
			lines = slices.Insert(lines, 0, diagnosis.List(f.Sites, mostNamed))
		} else if len(f.Boxes) > 1 {
			lines = slices.Insert(lines, 0, diagnosis.List(f.Boxes, mostNamed))
		}
		fmt.Fprintf(w, "\n%-9s%s\n", printable(string(f.Severity)), printable(f.Title))
		for _, line := range lines {
			fmt.Fprintf(w, "         %s\n", printable(line))
		}
	}
}

func showBoxes(w io.Writer, s admin.Status) {
	if len(s.Members) > overview.MaxAsked {
		fmt.Fprintln(w, "\nList one site's boxes with --site, or all with --json.")
		return
	}
	fmt.Fprintln(w, "\nBOX\tSITE\tROLE\tSTATE\tFLOOR\tDEMAND\tDISK\tVERSION")
	for _, m := range s.Members {
		state := printable(m.Label)
		rest := "\t\t\t"
		if m.Severity.Faulty() {
			state = strings.ToUpper(state)
		}
		if h := m.Health; h != nil {
			rest = strings.Join([]string{size(h.FloorBytes), size(h.DemandBytes), size(h.DiskBytes), cmp.Or(printable(h.Version), "none reported")}, "\t")
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", m.Name, m.Site, role(s, m.Box), state, rest)
	}
}

func describeLedger(s admin.Status) string {
	if !s.Fresh || s.Leader == "" {
		return fmt.Sprintf("at position %d, with NO LEADER in reach: reads go on, but publishes wait for most of the voters (%s)", s.Position, join(s.Voters))
	}
	if len(s.Voters) == 1 {
		return fmt.Sprintf("at position %d, led by %s, which is the only voter", s.Position, s.Leader)
	}
	return fmt.Sprintf("at position %d, led by %s, with %d voters", s.Position, s.Leader, len(s.Voters))
}

func describeFloor(s admin.Status) string {
	if slices.ContainsFunc(s.Members, func(m admin.Member) bool { return m.Health != nil && m.Health.BelowFloor > 0 }) {
		return fmt.Sprintf("%d versions; some are SHORT OF COPIES, and repair is under way", s.Disks.Versions)
	}
	return fmt.Sprintf("%d versions; no box that answered is waiting for a repair", s.Disks.Versions)
}

func describeDisks(f overview.Forecast) string {
	used := fmt.Sprintf("floor copies take %s of %s", size(f.FloorBytes), size(f.CapacityBytes))
	if f.DaysLeft == nil {
		return used + ", and are not growing"
	}
	const daysPerYear = 365
	var left string
	switch days := *f.DaysLeft; {
	case days >= 2*daysPerYear:
		left = fmt.Sprintf("%.0f years", days/daysPerYear)
	case days >= 2:
		left = fmt.Sprintf("%.0f days", days)
	default:
		left = fmt.Sprintf("%.1f hours", days*24)
	}
	return fmt.Sprintf("%s; at %s a day they will last %s ('tidewater retain' frees old versions)", used, size(f.GrowthBytesPerDay), left)
}

func role(s admin.Status, m diagnosis.Box) string {
	switch {
	case m.Name == s.Leader:
		return "leader"
	case slices.Contains(s.Voters, m.Name):
		return "voter"
	case m.Trusted:
		return "trusted"
	}
	return "ordinary"
}

func join(boxes []roster.Box) string {
	return strings.Trim(fmt.Sprint(boxes), "[]")
}
