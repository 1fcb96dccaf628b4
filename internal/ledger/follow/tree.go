package follow

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

// With these, 4,000 boxes in 500 sites are at most three hops between sites from
// a voter, and two more inside their own, and no box has more than about twenty-five children.
const (
	siteFanout = 12 // boxes that follow one site-mate
	treeFanout = 12 // sites that follow one other site
	innerSites = 40 // sites that follow the voters directly
	deputies   = 3  // a site's first boxes, which each stand in for the ones before
)

// A Topology is what a box goes by in choosing whom to follow.
type Topology struct {
	Self     roster.Member
	Roster   *roster.Roster
	VoterSet catalog.VoterSet
	Seeds    []roster.Member
	RTT      func(roster.Site) (time.Duration, bool)
}

// Upstream lists whom a box should follow, best first. Every box's first choice is nearer
// the leader than itself, so they form a tree, which enters each site once.
func (l Topology) Upstream() []roster.Box {
	voters := l.VoterSet.Voters()
	var order []roster.Box
	if slices.Contains(voters, l.Self.Box) {
		order = append(order, l.VoterSet.Leader)
	} else {
		order = append(l.siteMates(voters), l.parentSite(voters)...)
	}
	slices.SortStableFunc(voters, func(a, b roster.Box) int { return cmp.Compare(l.distance(a), l.distance(b)) })
	order = append(order, voters...)
	for _, seed := range l.Seeds {
		order = append(order, seed.Box)
	}
	var once []roster.Box
	for _, box := range order {
		if box != "" && box != l.Self.Box && !slices.Contains(once, box) {
			once = append(once, box)
		}
	}
	return once
}

func (l Topology) siteMates(voters []roster.Box) []roster.Box {
	rank := l.rank(l.Self.Site, voters)
	place := slices.Index(rank, l.Self.Box)
	if place < 0 { // not enrolled yet
		place = len(rank)
	}
	if place == 0 {
		return nil
	}
	return append([]roster.Box{rank[(place-1)/siteFanout]}, rank[:min(place, deputies)]...)
}

// parentSite is, for an inner site, the voters that it is dealt. The nearest might be nearest to all of them, and would
// then have more children than spare connections.
func (l Topology) parentSite(voters []roster.Box) []roster.Box {
	outer := slices.Clone(l.Roster.Sites())
	for _, voter := range voters {
		m, _ := l.Roster.Lookup(voter)
		outer = slices.DeleteFunc(outer, func(s roster.Site) bool { return s == m.Site })
	}
	place := slices.Index(outer, l.Self.Site)
	if place < 0 {
		return nil
	} else if place < innerSites {
		return dealt(voters, place)
	}
	rank := l.rank(outer[(place-innerSites)/treeFanout], nil)
	return rank[:min(len(rank), deputies)]
}

// dealt is one voter to follow, and the next as a backup parent.
func dealt(voters []roster.Box, place int) []roster.Box {
	if len(voters) == 0 {
		return nil
	}
	return []roster.Box{voters[place%len(voters)], voters[(place+1)%len(voters)]}
}

// rank orders a site's boxes: voters, who hear first; then trusted boxes, who won't withhold; then the rest.
func (l Topology) rank(site roster.Site, voters []roster.Box) []roster.Box {
	var voting, trusted, ordinary []roster.Box
	for _, m := range l.Roster.In(site) {
		switch {
		case slices.Contains(voters, m.Box):
			voting = append(voting, m.Box)
		case m.Trusted:
			trusted = append(trusted, m.Box)
		default:
			ordinary = append(ordinary, m.Box)
		}
	}
	return slices.Concat(voting, trusted, ordinary)
}

func (l Topology) distance(box roster.Box) time.Duration {
	m, _ := l.Roster.Lookup(box)
	if rtt, ok := l.RTT(m.Site); ok {
		return rtt
	}
	return time.Hour // unmeasured sites come last
}
