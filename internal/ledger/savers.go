package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// An acknowledged entry is on floorBoxes boxes in floorSites sites, like a version's bytes.
	floorBoxes = 3
	floorSites = 2
	// maxSavers is as many boxes as are asked about one write.
	maxSavers = 3 * moreSavers
	// saversPerSite is as many as a floor may need of one site, and one that may lie.
	saversPerSite = 3
	// saverSites are looked at for them, which finds some in reach unless nearly all of the network is not.
	saverSites = 32
)

// isFloor reports whether some boxes, which may repeat, are three members in two sites.
func isFloor(members *roster.Roster, boxes []roster.Box) bool {
	var sites []roster.Site
	count := 0
	for i, box := range boxes {
		m, isMember := members.Lookup(box)
		if !isMember || slices.Contains(boxes[:i], box) {
			continue
		}
		count++
		if !slices.Contains(sites, m.Site) {
			sites = append(sites, m.Site)
		}
	}
	return count >= floorBoxes && len(sites) >= floorSites
}

// trustedNeeded is how many of an entry's disks must be trusted boxes'. Nothing proves a sync, so
// that is all three wherever three would be left without any one site. Elsewhere it is as many as
// make a majority of the voters, since one failure would otherwise stop every write.
func trustedNeeded(members *roster.Roster, voters int) int {
	staying := 0
	inSite := 0
	mostInASite := 0
	var site roster.Site
	for _, m := range members.Trusted() {
		if m.Draining {
			continue
		}
		if m.Site != site {
			site = m.Site
			inSite = 0
		}
		staying++
		inSite++
		mostInASite = max(mostInASite, inSite)
	}
	if staying-mostInASite >= floorBoxes {
		return floorBoxes
	}
	return voters/2 + 1
}

// suffice reports whether some boxes, which may repeat, are a floor with enough trusted ones.
func (s *savers) suffice(boxes []roster.Box) bool {
	members := s.catalog.Roster()
	trusted := 0
	for i, box := range boxes {
		if m, _ := members.Lookup(box); m.Trusted && !slices.Contains(boxes[:i], box) {
			trusted++
		}
	}
	voters := len(s.catalog.Summary().VoterSet.Voters())
	return trusted >= trustedNeeded(members, voters) && isFloor(members, boxes)
}

// outlastALiar reports whether they suffice without any one ordinary box. Nothing proves a sync, and that box may be stolen.
func (s *savers) outlastALiar(boxes []roster.Box) bool {
	members := s.catalog.Roster()
	for _, liar := range boxes {
		if m, _ := members.Lookup(liar); m.Trusted || liar == s.net.Self().Box {
			continue
		}
		if !isFloor(members, slices.DeleteFunc(slices.Clone(boxes), func(box roster.Box) bool { return box == liar })) {
			return false
		}
	}
	return s.suffice(boxes)
}

// first lists the boxes that are asked at once: as few trusted ones as make a floor with this box
// and the leader, and one to spare. If those are too few, the holders follow, which have just answered.
func (s *savers) first(leader roster.Box, holders []roster.Box) []roster.Box {
	have := []roster.Box{s.net.Self().Box, leader}
	known := len(have)
	for _, box := range s.nearestTrusted() {
		if slices.Contains(have, box) {
			continue
		}
		wasEnough := s.outlastALiar(have)
		have = append(have, box)
		if wasEnough {
			break
		}
	}
	if !s.outlastALiar(have) {
		have = append(have, slices.DeleteFunc(slices.Clone(holders), func(box roster.Box) bool { return slices.Contains(have, box) })...)
	}
	return have[known:]
}

// nearestTrusted lists the stewards that don't vote, then the voters, and then the other trusted
// boxes. It leaves out those that are probably out of reach.
func (s *savers) nearestTrusted() []roster.Box {
	summary := s.catalog.Summary()
	voters := summary.VoterSet.Voters()
	var stewards, spares []roster.Box
	for _, m := range s.catalog.Roster().Trusted() {
		switch {
		case slices.Contains(voters, m.Box):
		case slices.Contains(summary.Stewards, m.Box):
			stewards = append(stewards, m.Box)
		default:
			spares = append(spares, m.Box)
		}
	}
	return slices.Concat(s.nearestFirst(stewards), s.nearestFirst(voters), s.nearestFirst(spares))
}

// nearestFirst sorts boxes in place, and leaves out those that are probably out of reach.
func (s *savers) nearestFirst(boxes []roster.Box) []roster.Box {
	members := s.catalog.Roster()
	distance := func(box roster.Box) time.Duration {
		m, _ := members.Lookup(box)
		rtt, measured := s.net.RTT(m.Site)
		if !measured {
			return peer.UnmeasuredRTT
		}
		return rtt
	}
	boxes = slices.DeleteFunc(boxes, func(box roster.Box) bool { return s.net.Link(box).Suspect })
	slices.SortStableFunc(boxes, func(a, b roster.Box) int { return cmp.Compare(distance(a), distance(b)) })
	return peer.SlowLast(s.net, boxes)
}

// candidates lists all the boxes that may be asked, best first. After the trusted ones and the holders they are drawn
// from sites at random, and those that are slow or probably out of reach come last.
func (s *savers) candidates(leader roster.Box, holders []roster.Box) []roster.Box {
	members := s.catalog.Roster()
	known := []roster.Box{s.net.Self().Box, leader}
	likely := append(s.nearestTrusted(), holders...)
	var suspects []roster.Box
	for _, site := range sample(members.Sites(), saverSites) {
		taken := 0
		for _, m := range sample(members.In(site), moreSavers) {
			if s.net.Link(m.Box).Unfit() {
				suspects = append(suspects, m.Box)
			} else if taken < saversPerSite && !slices.Contains(known, m.Box) {
				likely = append(likely, m.Box)
				taken++
			}
		}
	}
	var boxes []roster.Box
	for _, box := range append(likely, suspects...) {
		if len(boxes) < maxSavers && !slices.Contains(known, box) && !slices.Contains(boxes, box) {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

// sample draws up to so many elements, in random order.
func sample[T any](from []T, count int) []T {
	var drawn []T
	for _, i := range rand.Perm(len(from))[:min(count, len(from))] {
		drawn = append(drawn, from[i])
	}
	return drawn
}
