package follow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

// With these, 4,000 boxes in 500 sites are at most three hops between sites from the roots, and two
// more inside their own.
const (
	siteFanout = 12 // boxes that follow one site-mate
	treeFanout = 12 // sites that follow one other site, on average
	innerSites = 40 // sites that follow the roots directly
	deputies   = 3  // a site's first boxes, which each stand in for the ones before
	// parentSites is how many of the nearest sites an outer one may follow, so that the loss of one
	// sends nobody to the roots.
	parentSites = 3
	// rttStep is the least difference between round trips that makes one site nearer. Less is noise.
	rttStep = 2 * time.Millisecond
)

// A Topology is what a box goes by in choosing whom to follow.
//
// The tree's roots are the stewards, who follow the leader, or the voters if there are no stewards.
// The sites are divided into tiers, the same on every box. The first tier follows the roots, and a
// site in any other follows the nearest in the tier above. So a neighbourhood has few links to the
// rest, and a cut of it breaks only those.
type Topology struct {
	Self     roster.Member
	Roster   *roster.Roster
	VoterSet catalog.VoterSet
	Stewards []roster.Box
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
	if place := slices.Index(t.Stewards, t.Self.Box); place >= 0 {
		return t.distinct([]roster.Box{t.VoterSet.Leader}, t.nearestFirst(voters), t.Stewards[:place], t.seeds())
	}
	roots := t.roots()
	mates := t.siteMates()
	sites := t.tiered()
	place := slices.Index(sites, t.Self.Site)
	if place >= innerSites { // there are too many such boxes for the roots to be their last resort
		return t.distinct(mates, t.nearestParents(tierAbove(sites, place)))
	}
	var assigned []roster.Box
	if place >= 0 { // it is neither a root's site, nor one that the roster doesn't have yet
		assigned = assignedRoots(roots, place)
	}
	return t.distinct(mates, assigned, t.nearestFirst(roots), t.nearestFirst(voters), t.seeds())
}

func (t Topology) roots() []roster.Box {
	if len(t.Stewards) > 0 {
		return t.Stewards
	}
	return t.VoterSet.Voters()
}

// spared lists the voters that this box asks only as a last resort. Those are all that are no
// roots, unless it is a voter or a steward itself.
func (t Topology) spared() []roster.Box {
	roots := t.roots()
	voters := t.VoterSet.Voters()
	if slices.Contains(roots, t.Self.Box) || slices.Contains(voters, t.Self.Box) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(voters), func(box roster.Box) bool { return slices.Contains(roots, box) })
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

func (t Topology) siteMates() []roster.Box {
	rank := t.rank(t.Self.Site)
	place := slices.Index(rank, t.Self.Box)
	if place < 0 { // not enrolled yet
		place = len(rank)
	}
	if place == 0 {
		return nil
	}
	return append([]roster.Box{rank[(place-1)/siteFanout]}, rank[:min(place, deputies)]...)
}

// tiered lists the sites that have no root, and some box that is no voter, top tier first. They go
// by their names' hashes, since sites with like names are often neighbours, and each tier should be
// spread over the whole network.
func (t Topology) tiered() []roster.Site {
	sites := slices.Clone(t.Roster.Sites())
	roots := t.roots()
	for _, box := range slices.Concat(roots, t.VoterSet.Voters()) {
		m, _ := t.Roster.Lookup(box)
		if slices.Contains(roots, box) || len(t.rank(m.Site)) == 0 {
			sites = slices.DeleteFunc(sites, func(s roster.Site) bool { return s == m.Site })
		}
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
		rank := t.rank(site)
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

// assignedRoots is one root to follow, and the next as a backup parent. The nearest might be
// nearest to every inner site.
func assignedRoots(roots []roster.Box, place int) []roster.Box {
	if len(roots) == 0 {
		return nil
	}
	return []roster.Box{roots[place%len(roots)], roots[(place+1)%len(roots)]}
}

// rank orders a site's boxes: roots, who hear first; then trusted boxes, who won't withhold; then
// the rest. It leaves out voters that are no roots, whom nobody should follow.
func (t Topology) rank(site roster.Site) []roster.Box {
	roots := t.roots()
	voters := t.VoterSet.Voters()
	var first, trusted, ordinary []roster.Box
	for _, m := range t.Roster.In(site) {
		switch {
		case slices.Contains(roots, m.Box):
			first = append(first, m.Box)
		case slices.Contains(voters, m.Box):
		case m.Trusted:
			trusted = append(trusted, m.Box)
		default:
			ordinary = append(ordinary, m.Box)
		}
	}
	return slices.Concat(first, trusted, ordinary)
}

func (t Topology) distance(site roster.Site) time.Duration {
	if rtt, ok := t.RTT(site); ok {
		return rtt.Truncate(rttStep)
	}
	return time.Hour // unmeasured sites come last
}

// LastResorts lists whom a box asks when the tree has failed it: the trusted boxes, and its seeds.
// Every record was taken by a trusted box, so one that has asked them all has whatever was
// published on its side of a cut. Each box has its own order, in which every site has a turn before
// any has two, and voters that are no roots come last.
func (t Topology) LastResorts() []roster.Box {
	type candidate struct {
		box  roster.Box
		turn int
	}
	var candidates []candidate
	voters := t.VoterSet.Voters()
	roots := t.roots()
	turns := map[roster.Site]int{}
	for _, m := range t.Roster.Members() {
		switch {
		case slices.Contains(voters, m.Box) && !slices.Contains(roots, m.Box):
			candidates = append(candidates, candidate{box: m.Box, turn: math.MaxInt})
		case m.Trusted:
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
