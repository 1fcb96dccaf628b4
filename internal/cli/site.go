package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/roster"
)

func site(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "site [SITE] [--float ADDRESS...]",
		Short: "Describe a site's uplink, riders and floating addresses, or list the sites",
		Long: "Describe a site's uplink, riders and floating addresses, or list the sites. Settings that you don't name stay as they are.\n" +
			"--uplink-mbit 0, --unmetered, --riders '' and --float '' take them away. See docs/guides/venues.md.",
		Example: "  tidewater site ferry --metered --uplink-mbit 20\n  tidewater site mall --riders 203.0.113.0/24 --riders 2001:db8:7::/48\n" +
			"  tidewater site arena --float 192.168.1.20 192.168.1.21",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("float") {
				return arguments(1, 1+roster.MaxFloats)(cmd, args)
			}
			return arguments(0, 1)(cmd, args)
		},
	}
	flags := cmd.Flags()
	uplinkMbit := flags.Float64("uplink-mbit", 0, "the most that the site's uplink carries, in Mbit/s; 0 has it measured")
	// Spares a site the bytes that it would carry for others. Off, since its riders then wait for whatever nobody there has read,
	// and its disks add nothing to the floor. Turn it on where each byte is paid for: journal/metered-sites.md.
	metered := flags.Bool("metered", false, "have the site carry only what its own riders read, and the ledger")
	unmetered := flags.Bool("unmetered", false, "have it take its part of the network's work, as a new site does")
	riders := flags.StringSlice("riders", nil, "an address or `CIDR` range that the site's riders come from; repeat it to give all of several")
	floats := flags.StringSlice("float", nil, "the spare `ADDRESS`es that riders are sent to, and that outlive the box that holds them; give all, and one for each box")
	isNew := flags.Bool("new", false, "describe a site whose boxes have yet to join")
	AllowEmpty(cmd, "riders")
	AllowEmpty(cmd, "float")
	cmd.MarkFlagsMutuallyExclusive("metered", "unmetered")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ranges, err := parseRanges(*riders)
		if err != nil {
			return err
		}
		addresses, err := parseFloats(slices.Concat(*floats, args[min(1, len(args)):]))
		if err != nil {
			return err
		}
		change := roster.VenueChange{
			UplinkMbit: given(cmd, "uplink-mbit", *uplinkMbit),
			Metered:    cmp.Or(given(cmd, "metered", *metered), given(cmd, "unmetered", !*unmetered)),
			Riders:     given(cmd, "riders", ranges),
			Floats:     given(cmd, "float", addresses),
		}
		if _, err := change.Apply(roster.Venue{}); err != nil {
			return err
		}
		sites := map[string]admin.SiteReport{}
		switch {
		case change == roster.VenueChange{}:
			err = in.admin(cmd.Context(), http.MethodGet, "/v1/sites", nil, &sites)
		case len(args) == 0:
			err = fmt.Errorf("usage: %s", cmd.UseLine())
		default:
			var now admin.SiteReport
			err = in.admin(cmd.Context(), http.MethodPatch, "/v1/sites/"+url.PathEscape(args[0]), admin.SiteOrder{VenueChange: change, New: *isNew}, &now)
			sites[args[0]] = now
		}
		if err != nil {
			return err
		}
		if len(args) > 0 {
			maps.DeleteFunc(sites, func(name string, _ admin.SiteReport) bool { return name != args[0] })
			if len(sites) == 0 {
				return fmt.Errorf("no site is named %q; see: tidewater site", args[0])
			}
		}
		return in.show(sites, func(w io.Writer) { printSites(w, sites) })
	}
	return cmd
}

// parseRanges takes a lone address for the range that has only it.
func parseRanges(texts []string) ([]netip.Prefix, error) {
	ranges := []netip.Prefix{}
	for _, text := range texts {
		addr, err := netip.ParseAddr(text)
		prefix := netip.PrefixFrom(addr, addr.BitLen())
		if err != nil {
			prefix, err = netip.ParsePrefix(text)
		}
		if err != nil {
			return nil, fmt.Errorf("--riders takes an address, or a range such as 203.0.113.0/24, and %q is neither", text)
		}
		ranges = append(ranges, prefix)
	}
	return ranges, nil
}

func parseFloats(texts []string) ([]netip.Addr, error) {
	addresses := []netip.Addr{}
	for _, text := range texts {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return nil, fmt.Errorf("--float takes addresses such as 192.168.1.20, after the site's name, and %q is not one", text)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func printSites(w io.Writer, sites map[string]admin.SiteReport) {
	fmt.Fprintln(w, "SITE\tBOXES\tMBIT/S\tUPLINK\tRIDERS")
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		s := sites[name]
		uplink := "unmetered"
		if s.Metered {
			uplink = "metered"
		}
		riders := strings.Trim(fmt.Sprint(s.Riders), "[]")
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\n", name, s.Boxes, limit(s.UplinkMbit), uplink, cmp.Or(riders, "-"))
	}
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		if floats := sites[name].Floats; len(floats) > 0 {
			fmt.Fprintf(w, "\nFloating at %s: %s\n", name, strings.Trim(fmt.Sprint(floats), "[]"))
		}
	}
}
