package roster

import (
	"net/netip"
	"slices"
)

// A Venue is what an operator has said of a site. The zero Venue is that of a site of which nothing has been said.
type Venue struct {
	// UplinkMbit is the most that the site's uplink carries, or zero if the boxes are to find that out.
	UplinkMbit float64 `json:"uplink_mbit,omitempty"`
	// Metered says that each byte on the uplink is paid for.
	Metered bool `json:"metered,omitempty"`
	// Riders are the addresses from which the site's riders, and their resolvers, are seen to come.
	Riders []netip.Prefix `json:"riders,omitempty"`
	// Floats are the addresses that its ready boxes share out among themselves, in order.
	Floats []netip.Addr `json:"floats,omitempty"`
}

// IsZero reports whether nothing has been said of the site.
func (v Venue) IsZero() bool {
	return v.UplinkMbit == 0 && !v.Metered && len(v.Riders) == 0 && len(v.Floats) == 0
}

// UplinkBytesPerSecond is zero if the speed was not given.
func (v Venue) UplinkBytesPerSecond() float64 { return v.UplinkMbit * 1e6 / 8 }

// WithVenues makes another Roster, in which these are all the venues. The caller must not modify the map afterwards.
func (r *Roster) WithVenues(venues map[Site]Venue) *Roster {
	return fromSorted(slices.Clone(r.members), venues)
}

// Venues has every site of which something has been said, even one that has no box.
func (r *Roster) Venues() map[Site]Venue { return r.venues }

// Venue is what has been said of a site.
func (r *Roster) Venue(site Site) Venue { return r.venues[site] }

// Unmetered lists the boxes whose sites are not metered, in the order of Members.
func (r *Roster) Unmetered() []Member { return r.unmetered }

// IsFreeBetween reports whether two sites can exchange bytes that nobody pays for.
func (r *Roster) IsFreeBetween(a, b Site) bool {
	return a == b || !r.venues[a].Metered && !r.venues[b].Metered
}

// markMetered sets each member's Metered, and returns those for which it is false.
func markMetered(members []Member, venues map[Site]Venue) (unmetered []Member) {
	for i := range members {
		members[i].Metered = venues[members[i].Site].Metered
	}
	isMetered := func(m Member) bool { return m.Metered }
	if !slices.ContainsFunc(members, isMetered) {
		return members
	}
	return slices.DeleteFunc(slices.Clone(members), isMetered)
}
