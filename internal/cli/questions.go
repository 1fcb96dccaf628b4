package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/frontend/survey"
	"harborline.example/tidewater/internal/roster"
)

func where(in *invocation) *cobra.Command {
	var site string
	cmd := &cobra.Command{Use: "where BUCKET/KEY", Short: "Show which boxes hold an object, and why", Args: arguments(1, 1)}
	cmd.Flags().StringVar(&site, "site", "", "ask only this site's boxes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var found survey.Locations
		if err := in.admin(cmd.Context(), http.MethodGet, "/v1/where/"+url.PathEscape(args[0])+siteQuery(site), nil, &found); err != nil {
			return err
		}
		return in.show(found, func(w io.Writer) {
			fmt.Fprintln(w, "VERSION\tBOX\tSITE\tKIND\tSIZE\tWHY")
			for _, c := range found.Copies {
				fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\n", c.Version, c.Box, c.Site, c.Kind, size(c.Bytes), printable(c.Reason))
			}
			showCoverage(w, found.Coverage, site)
		})
	}
	return cmd
}

func status(in *invocation) *cobra.Command {
	var site string
	cmd := &cobra.Command{Use: "status", Short: "Show the boxes, the ledger, and how long the disks will last", Args: arguments(0, 0)}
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
			fmt.Fprintf(w, "Disks    %s\n\n", describeDisks(s.Disks))
			fmt.Fprintln(w, "BOX\tSITE\tROLE\tSTATE\tFLOOR\tDEMAND\tDISK")
			for _, m := range s.Members {
				use := "\t\t"
				if h := m.Health; h != nil {
					use = size(h.FloorBytes) + "\t" + size(h.DemandBytes) + "\t" + size(h.DiskBytes)
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", m.Box, m.Site, role(s, m), state(m), use)
			}
			showDiskFaults(w, s.Members)
			showHeldBack(w, s.Members)
			showCoverage(w, s.Coverage, site)
		})
	}
	return cmd
}

func describeLedger(s admin.Status) string {
	if !s.Fresh || s.Leader == "" {
		return fmt.Sprintf("at position %d, with NO LEADER in reach: reads go on, but publishes wait for most of the voters (%s)", s.Position, join(s.Voters))
	}
	return fmt.Sprintf("at position %d, led by %s, with %d voters", s.Position, s.Leader, len(s.Voters))
}

func describeFloor(s admin.Status) string {
	below := 0
	for _, m := range s.Members {
		if m.Health != nil {
			below += m.Health.BelowFloor
		}
	}
	if below > 0 {
		return fmt.Sprintf("%d versions; %d copies are SHORT OF COMPANIONS, and repair is under way", s.Disks.Versions, below)
	}
	return fmt.Sprintf("%d versions; no box that answered is waiting for a repair", s.Disks.Versions)
}

func showDiskFaults(w io.Writer, members []survey.BoxHealth) {
	for _, m := range members {
		if m.Health != nil && m.Health.DiskFault != "" {
			fmt.Fprintf(w, "\nThe disk of %s: %s\n", m.Box, printable(m.Health.DiskFault))
		}
	}
}

// showHeldBack names only one box, since a fleet's hosts are usually alike.
func showHeldBack(w io.Writer, members []survey.BoxHealth) {
	slow := slices.DeleteFunc(slices.Clone(members), func(m survey.BoxHealth) bool { return m.Health == nil || m.Health.HeldBack == "" })
	if len(slow) > 0 {
		fmt.Fprintf(w, "\nTCP settings hold back %d of these boxes; install deploy/90-tidewater.conf. On %s, %s.\n", len(slow), slow[0].Box, printable(slow[0].Health.HeldBack))
	}
}

func describeDisks(f survey.Forecast) string {
	used := fmt.Sprintf("floor copies take %s of %s", size(f.FloorBytes), size(f.CapacityBytes))
	if f.DaysLeft == nil {
		return used + ", and are not growing"
	}
	var left string
	switch days := *f.DaysLeft; {
	case days >= 730:
		left = fmt.Sprintf("%.0f years", days/365)
	case days >= 2:
		left = fmt.Sprintf("%.0f days", days)
	default:
		left = fmt.Sprintf("%.1f hours", days*24)
	}
	return fmt.Sprintf("%s; at %s a day they will last %s ('tidewater retain' frees old versions)", used, size(f.GrowthBytesPerDay), left)
}

func role(s admin.Status, m survey.BoxHealth) string {
	switch {
	case m.Box == s.Leader:
		return "leader"
	case slices.Contains(s.Voters, m.Box):
		return "voter"
	case m.Trusted:
		return "trusted"
	}
	return "ordinary"
}

func state(m survey.BoxHealth) string {
	switch {
	case m.Health == nil:
		return "SILENT"
	case m.Health.DiskFault != "":
		return "SICK DISK"
	case m.Health.Rival != "":
		return "TWO LEDGERS: " + printable(string(m.Health.Rival)) + " keeps another"
	case m.Health.ClockAheadS > 0:
		return fmt.Sprintf("CLOCK %v FAST", time.Duration(m.Health.ClockAheadS)*time.Second)
	case m.Health.ClockAheadS < 0:
		return fmt.Sprintf("CLOCK %v SLOW", time.Duration(-m.Health.ClockAheadS)*time.Second)
	case m.Draining:
		return "draining"
	case m.Health.VoteWithheld:
		return "NOT VOTING YET"
	case !m.Health.Ready:
		return "catching up"
	case !m.Health.Fresh:
		return "stale"
	}
	return "ok"
}

func showCoverage(w io.Writer, c survey.Coverage, site string) {
	if len(c.Silent) > 0 {
		fmt.Fprintf(w, "\nNo answer from: %s\n", join(c.Silent))
	}
	if site == "" && c.Asked < c.Boxes {
		fmt.Fprintf(w, "\nAsked the nearest %d of %d boxes; ask others with --site\n", c.Asked, c.Boxes)
	}
}

func join(boxes []roster.Box) string {
	return strings.Trim(fmt.Sprint(boxes), "[]")
}

// printable keeps another box's words from steering the operator's terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' || 0x7f <= r && r < 0xa0 {
			return -1
		}
		return r
	}, text)
}
