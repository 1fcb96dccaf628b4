package diagnosis

import (
	"fmt"
	"maps"
	"slices"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// SharesBySite has, for each site, what those of its boxes that answered said of the content that it expects.
func SharesBySite(boxes []Box) map[roster.Site][]*placement.Share {
	shares := map[roster.Site][]*placement.Share{}
	for _, b := range boxes {
		if b.Health != nil {
			shares[b.Site] = append(shares[b.Site], b.Health.Expected)
		}
	}
	return shares
}

// findOutgrown notes how much each site has of all that it expects, and reports those with no room for it.
func (d *diagnosing) findOutgrown() {
	var sites []roster.Site
	var most int64
	shares := SharesBySite(d.View.Boxes)
	for _, site := range slices.Sorted(maps.Keys(shares)) {
		if !slices.ContainsFunc(shares[site], func(s *placement.Share) bool { return s != nil && len(s.Prefixes) > 0 }) {
			continue
		}
		fill := placement.FillOf(shares[site], placement.AllPrefixes, 0)
		d.Expected[site] = fill
		if fill.NoRoom > 0 {
			sites = append(sites, site)
			most = max(most, fill.NoRoom)
		}
	}
	if len(sites) == 0 {
		return
	}
	const mostNamed = 3
	d.report(outgrown, Finding{
		Title:  "No room for all that is expected at " + List(sites, mostNamed),
		Detail: fmt.Sprintf("Up to %.1f MB is left out, and would be missing in a cut. What is expected may take half of a site's room for demand.", float64(most)/1e6),
		Advice: "See which prefix with `tidewater expect`. Withdraw or narrow an expectation, or add disk.",
		Sites:  sites,
	})
}
