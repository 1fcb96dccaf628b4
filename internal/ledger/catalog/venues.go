package catalog

import (
	"encoding/json"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/roster"
)

// VenuePrefix and a site's name are the setting that holds its roster.Venue, as JSON. No entry's effect depends on it.
const VenuePrefix = "site/"

func readVenues(v *tables.View) map[roster.Site]roster.Venue {
	venues := map[roster.Site]roster.Venue{}
	v.Ascend(settings, VenuePrefix, func(key string, value []byte) bool {
		site, isVenue := strings.CutPrefix(key, VenuePrefix)
		var venue roster.Venue
		if isVenue && json.Unmarshal(value, &venue) == nil {
			venues[roster.Site(strings.Clone(site))] = venue
		}
		return isVenue
	})
	return venues
}

// membersAfter is the membership after the entries that the step has applied so far.
func (s *step) membersAfter() *membership {
	if len(s.enrolled) == 0 && !s.venuesChanged {
		return s.members
	}
	members := s.members.with(s.enrolled)
	if s.venuesChanged {
		members.roster = members.roster.WithVenues(readVenues(&s.View))
	}
	return members
}
