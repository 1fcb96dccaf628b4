package follow

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// meteredLast moves the metered sites to the bottom tier, where no other site follows them.
func (t Topology) meteredLast(sites []roster.Site) []roster.Site {
	var free, metered []roster.Site
	for _, site := range sites {
		if t.Roster.Venue(site).Metered {
			metered = append(metered, site)
		} else {
			free = append(free, site)
		}
	}
	return slices.Concat(free, metered)
}
