package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

// A SiteReport is a site's settings, and what the roster knows of it.
type SiteReport struct {
	roster.Venue
	Boxes int `json:"boxes"`
}

// A SiteOrder changes a site's settings.
type SiteOrder struct {
	roster.VenueChange
	// New allows a site that has no box yet. Otherwise that is taken for a misspelling.
	New bool `json:"new,omitempty"`
}

func (fe *Frontend) sites(*http.Request) (any, error) {
	members := fe.cfg.Ledger.Roster()
	reports := map[roster.Site]SiteReport{}
	for site, venue := range members.Venues() {
		reports[site] = SiteReport{Venue: venue}
	}
	for _, site := range members.Sites() {
		reports[site] = SiteReport{Venue: members.Venue(site), Boxes: len(members.In(site))}
	}
	return reports, nil
}

// changeSite changes the settings that the request names, and answers with all of the site's.
func (fe *Frontend) changeSite(r *http.Request) (any, error) {
	site := roster.Site(r.PathValue("site"))
	if err := identity.CheckLabel("site", string(site)); err != nil {
		return nil, object.Refuse(object.Malformed, "%v", err)
	}
	var order SiteOrder
	if err := decode(r, &order); err != nil {
		return nil, err
	}
	members := fe.cfg.Ledger.Roster()
	boxes := len(members.In(site))
	if boxes == 0 && members.Venue(site).IsZero() && !order.New {
		return nil, object.Refuse(object.NotFound, "no box is in a site named %s; if its boxes have yet to join, add --new", site)
	}
	venue, err := fe.cfg.Ledger.ChangeVenue(r.Context(), site, order.VenueChange)
	return SiteReport{Venue: venue, Boxes: boxes}, err
}
