package mesh

import (
	"cmp"
	"iter"
	"slices"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// DefaultWarmBoxes is how many connections a box keeps open of its own accord. They take about 10 MB.
	DefaultWarmBoxes = 144
	// One in nearOneIn of them is kept for the nearest sites, even by a box with more site-mates than the plan holds.
	nearOneIn = 9
)

// maxConnections leaves room for calls outside the plan, and for boxes whose plans differ from this one's.
func maxConnections(warmBoxes int) int { return warmBoxes + 2*nearSites(warmBoxes) }

func nearSites(warmBoxes int) int { return (warmBoxes + nearOneIn - 1) / nearOneIn }

// plan chooses the boxes to which self keeps a connection warm. neighbours is nearest first.
//
// A connection serves both its ends, so the plan is cheapest when they choose each other. To that
// end the pairs between two sites are dealt into layers, the same from either side. In one layer
// no box has two partners, so a stadium doesn't swamp a station. A box takes, while it has room:
//
//  1. its site-mates;
//  2. its first-layer partner in each near site;
//  3. the far sites for which it is its site's gateway, so that some site-mate has each one warm, unmeasured ones last;
//  4. the rest of those that are measured, layer by layer, nearest first.
//
// In a network that fits the plan, every box is connected to every other. A hidden box plans no more spliced connections than the NAT relays have room for.
func plan(self roster.Member, members *roster.Roster, neighbours []peer.Neighbour, warmBoxes int) []roster.Box {
	splices := warmBoxes
	if listed, _ := members.Lookup(self.Box); listed.Hidden() {
		splices = min(splices, plannedSplices(members))
	}
	if all := members.Members(); len(all) <= splices+1 {
		var boxes []roster.Box
		for _, m := range all {
			if m.Box != self.Box {
				boxes = append(boxes, m.Box)
			}
		}
		return boxes
	}
	boxes := plannedMates(self, members, warmBoxes)
	candidates := rankFarBoxes(self, members, neighbours, nearSites(warmBoxes))
	room := max(warmBoxes-len(boxes), nearSites(warmBoxes))
	if splices < warmBoxes {
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
			other, _ := members.Lookup(c.box)
			if other.Hidden() {
				splices--
			}
			return other.Hidden() && splices < 0
		})
	}
	for _, c := range candidates[:min(len(candidates), room)] {
		boxes = append(boxes, c.box)
	}
	return boxes
}

// plannedMates takes site-mates outward round a ring, which is symmetric however many there is room for.
func plannedMates(self roster.Member, members *roster.Roster, room int) (boxes []roster.Box) {
	mates := members.In(self.Site)
	at := indexInSite(mates, self.Box)
	for step := 1; step <= len(mates)/2 && len(boxes) < room; step++ {
		right := mates[(at+step)%len(mates)]
		left := mates[(at+len(mates)-step)%len(mates)]
		boxes = append(boxes, right.Box)
		if left.Box != right.Box {
			boxes = append(boxes, left.Box)
		}
	}
	return boxes
}

// The ranks of boxes in other sites. Each further layer comes one later.
const (
	rankNear = iota
	rankGateway
	rankFirstLayer
)

type candidate struct {
	box  roster.Box
	rank int
}

// rankFarBoxes lists the boxes of other sites that are worth a connection, best first.
func rankFarBoxes(self roster.Member, members *roster.Roster, neighbours []peer.Neighbour, near int) (candidates []candidate) {
	mates := members.In(self.Site)
	at := indexInSite(mates, self.Box)
	known := map[roster.Site]bool{self.Site: true}
	var sites []roster.Site
	for _, n := range neighbours {
		known[n.Site] = true
		sites = append(sites, n.Site)
	}
	unmeasured := slices.DeleteFunc(slices.Clone(members.Sites()), func(site roster.Site) bool { return known[site] })
	shuffle(self.Site, unmeasured)
	for nearness, site := range append(sites, unmeasured...) {
		theirs := members.In(site)
		for i, other := range theirs {
			layer, gateway := pairing(self.Site, at, max(len(mates), 1), site, i, len(theirs))
			switch {
			case known[site] && layer == 0 && nearness < near:
				candidates = append(candidates, candidate{box: other.Box, rank: rankNear})
			case gateway:
				candidates = append(candidates, candidate{box: other.Box, rank: rankGateway})
			case known[site]:
				candidates = append(candidates, candidate{box: other.Box, rank: rankFirstLayer + layer})
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	return candidates
}

// pairing places the pair of box i of site a's n, and box j of site b's k. It gives the same answer from either side.
// Exactly one pair between two sites are the gateways, and they are in layer 0.
func pairing(a roster.Site, i, n int, b roster.Site, j, k int) (layer int, gateway bool) {
	if b < a {
		a, i, n, b, j, k = b, j, k, a, i, n
	}
	// Each site is counted from its gateway, to spread partners over its boxes.
	i = (i + n - gatewayIndex(a, n, b)) % n
	j = (j + k - gatewayIndex(b, k, a)) % k
	larger := max(n, k)
	return (j - i + larger) % larger, i == 0 && j == 0
}

// gatewayIndex says which of a site's boxes keeps a connection warm to another site.
func gatewayIndex(site roster.Site, boxes int, to roster.Site) int {
	return int(roster.Score(site, roster.Score(to, 0)) % uint64(boxes))
}

// gateways yields the boxes of self's site, in the order in which they are the gateway to another.
// When one fails the next takes over, so the site's boxes still agree on one.
func gateways(self roster.Member, members *roster.Roster, to roster.Site) iter.Seq[roster.Box] {
	return func(yield func(roster.Box) bool) {
		mates := members.In(self.Site)
		if len(mates) == 0 {
			return
		}
		first := gatewayIndex(self.Site, len(mates), to)
		for i := range mates {
			if !yield(mates[(first+i)%len(mates)].Box) {
				return
			}
		}
	}
}

// partner is the box of another site that self would connect to first.
func partner(self roster.Member, members *roster.Roster, site roster.Site) roster.Box {
	mates := members.In(self.Site)
	theirs := members.In(site)
	at := indexInSite(mates, self.Box)
	best := roster.Box("")
	bestLayer := 0
	for j, other := range theirs {
		if layer, _ := pairing(self.Site, at, max(len(mates), 1), site, j, len(theirs)); best == "" || layer < bestLayer {
			best = other.Box
			bestLayer = layer
		}
	}
	return best
}

// indexInSite is a box's index among its site's, or 0 if the roster doesn't list it yet.
func indexInSite(mates []roster.Member, box roster.Box) int {
	return max(0, slices.IndexFunc(mates, func(m roster.Member) bool { return m.Box == box }))
}

// dialsFirstLocked leaves it to the hidden box of a pair, which needs no NAT relay's help.
func (m *Mesh) dialsFirstLocked(box roster.Box) bool {
	self, _ := m.roster().Lookup(m.cfg.Self.Box)
	other, _ := m.roster().Lookup(box)
	if self.Hidden() != other.Hidden() {
		return self.Hidden()
	}
	return dialsFirst(m.cfg.Self.Box, box)
}

// dialsFirst picks one box of each pair, so that they seldom dial each other at once.
func dialsFirst(self, other roster.Box) bool {
	low := min(self, other)
	high := max(self, other)
	return (roster.Score(low, roster.Score(high, 0))&1 == 0) == (self == low)
}
