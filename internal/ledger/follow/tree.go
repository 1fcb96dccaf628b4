package follow

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

// With these, 4,000 boxes in 500 sites are at most three hops between sites from the leader, and two more inside their own.
const (
	siteFanout = 12 // boxes that follow one site-mate
	treeFanout = 12 // sites that follow one other site, on average
	innerSites = 40 // sites that follow the voters directly
	deputies   = 3  // a site's first boxes, which each stand in for the ones before
	// parentSites is how many of the nearest sites an outer one may follow, so that the loss of one sends nobody to the voters.
	parentSites = 3
	// rttStep is the least difference between round trips that makes one site nearer. Less is noise.
	rttStep = 2 * time.Millisecond
)

// A Topology is what a box goes by in choosing whom to follow.
//
// The sites are divided into tiers, the same on every box. The first tier follows the voters, and a site in any other
// follows the nearest in the tier above. So a neighbourhood has few links to the rest, and a cut of it breaks only those.
type Topology struct {
	Self     roster.Member
	Roster   *roster.Roster
	VoterSet catalog.VoterSet
	Seeds    []roster.Member
	RTT      func(roster.Site) (time.Duration, bool)
	// Crowded lists the sites that have said that they have followers enough. One site may be the nearest to all.
	Crowded []roster.Site
}

// Upstream lists whom a box should follow, best first. Every box's first choice is nearer
// the leader than itself, so they form a tree, which enters each site once.
func (t Topology) Upstream() []roster.Box {
	voters := t.VoterSet.Voters()
	if slices.Contains(voters, t.Self.Box) {
		return t.distinct([]roster.Box{t.VoterSet.Leader}, t.nearestFirst(voters), t.seeds())
	}
	mates := t.siteMates(voters)
	sites := t.tiered(voters)
	place := slices.Index(sites, t.Self.Site)
	switch {
	case place < 0: // a voter's site, or one that the roster doesn't have yet
		return t.distinct(mates, t.nearestFirst(voters), t.seeds())
	case place < innerSites:
		return t.distinct(mates, assignedVoters(voters, place), t.nearestFirst(voters), t.seeds())
	default:
		// There are too many such boxes for the voters to be their last resort.
		return t.distinct(mates, t.nearestParents(tierAbove(sites, place)))
	}
}

// distinct joins lists, leaving out repeats and this box.
func (t Topology) distinct(lists ...[]roster.Box) []roster.Box {
	var once []roster.Box
	for _, box := range slices.Concat(lists...) {
		if box != "" && box != t.Self.Box && !slices.Contains(once, box) {
			once = append(once, box)
		}
	}
	return once
}

// seeds are all that a box with an empty disk knows. Site-mates come first, so that a site fetches the catalogue once.
// Only those with earlier names do, or two empty boxes would wait for each other.
func (t Topology) seeds() []roster.Box {
	var mates, others []roster.Box
	for _, seed := range t.Seeds {
		if seed.Site == t.Self.Site && seed.Box < t.Self.Box {
			mates = append(mates, seed.Box)
		} else {
			others = append(others, seed.Box)
		}
	}
	return append(mates, others...)
}

func (t Topology) siteMates(voters []roster.Box) []roster.Box {
	rank := t.rank(t.Self.Site, voters)
	place := slices.Index(rank, t.Self.Box)
	if place < 0 { // not enrolled yet
		place = len(rank)
	}
	if place == 0 {
		return nil
	}
	return append([]roster.Box{rank[(place-1)/siteFanout]}, rank[:min(place, deputies)]...)
}

// tiered lists the sites that have no voter, top tier first. They go by their names' hashes, since sites with like
// names are often neighbours, and each tier should be spread over the whole network.
func (t Topology) tiered(voters []roster.Box) []roster.Site {
	sites := slices.Clone(t.Roster.Sites())
	for _, voter := range voters {
		m, _ := t.Roster.Lookup(voter)
		sites = slices.DeleteFunc(sites, func(s roster.Site) bool { return s == m.Site })
	}
	slices.SortFunc(sites, func(a, b roster.Site) int { return cmp.Compare(roster.Score(a, 0), roster.Score(b, 0)) })
	return t.meteredLast(sites)
}

// tierAbove returns the tier above the one that has sites[place], which must not be the top.
func tierAbove(sites []roster.Site, place int) []roster.Site {
	first := 0
	size := innerSites
	for place >= first+size+size*treeFanout {
		first += size
		size *= treeFanout
	}
	return sites[first : first+size]
}

// nearestParents lists the first boxes of a tier's nearest sites, and then their second boxes.
func (t Topology) nearestParents(tier []roster.Site) []roster.Box {
	key := roster.Score(t.Self.Site, 0)
	tier = slices.SortedFunc(slices.Values(tier), func(a, b roster.Site) int {
		return cmp.Or(
			cmp.Compare(t.crowding(a), t.crowding(b)),
			cmp.Compare(t.distance(a), t.distance(b)),
			cmp.Compare(roster.Score(a, key), roster.Score(b, key)),
		)
	})
	var firsts, seconds []roster.Box
	for _, site := range tier[:parentSites] {
		rank := t.rank(site, nil)
		firsts = append(firsts, rank[0])
		if len(rank) > 1 {
			seconds = append(seconds, rank[1])
		}
	}
	return append(firsts, seconds...)
}

func (t Topology) crowding(site roster.Site) int {
	if slices.Contains(t.Crowded, site) {
		return 1
	}
	return 0
}

func (t Topology) nearestFirst(boxes []roster.Box) []roster.Box {
	distance := func(box roster.Box) time.Duration {
		m, _ := t.Roster.Lookup(box)
		return t.distance(m.Site)
	}
	return slices.SortedStableFunc(slices.Values(boxes), func(a, b roster.Box) int { return cmp.Compare(distance(a), distance(b)) })
}

// assignedVoters is one voter to follow, and the next as a backup parent. The nearest might be nearest to every inner site.
func assignedVoters(voters []roster.Box, place int) []roster.Box {
	if len(voters) == 0 {
		return nil
	}
	return []roster.Box{voters[place%len(voters)], voters[(place+1)%len(voters)]}
}

// rank orders a site's boxes: voters, who hear first; then trusted boxes, who won't withhold; then the rest.
func (t Topology) rank(site roster.Site, voters []roster.Box) []roster.Box {
	var voting, trusted, ordinary []roster.Box
	for _, m := range t.Roster.In(site) {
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

func (t Topology) distance(site roster.Site) time.Duration {
	if rtt, ok := t.RTT(site); ok {
		return rtt.Truncate(rttStep)
	}
	return time.Hour // unmeasured sites come last
}

// LastResorts lists whom a box asks when the tree has failed it: the trusted boxes, and its seeds. Every record
// was taken by a trusted box, so one that has asked them all has whatever was published on its side of a cut.
// Each box has its own order, in which every site has a turn before any has two.
func (t Topology) LastResorts() []roster.Box {
	type candidate struct {
		box  roster.Box
		turn int
	}
	var candidates []candidate
	turns := map[roster.Site]int{}
	for _, m := range t.Roster.Members() {
		if m.Trusted {
			candidates = append(candidates, candidate{box: m.Box, turn: turns[m.Site]})
			turns[m.Site]++
		}
	}
	key := roster.Score(t.Self.Box, 0)
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(roster.Score(a.box, key), roster.Score(b.box, key)))
	})
	boxes := make([]roster.Box, 0, len(candidates))
	for _, c := range candidates {
		if c.box != t.Self.Box {
			boxes = append(boxes, c.box)
		}
	}
	for _, seed := range t.distinct(t.seeds()) {
		if !slices.Contains(boxes, seed) {
			boxes = append(boxes, seed)
		}
	}
	return boxes
}
