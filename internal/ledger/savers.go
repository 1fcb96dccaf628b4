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

// areThreeIn reports whether some boxes, which may repeat, are three members in so many sites.
func areThreeIn(leastSites int, members *roster.Roster, boxes []roster.Box) bool {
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
	return count >= floorBoxes && len(sites) >= leastSites
}

// suffice reports whether the word of some boxes, which may repeat, is enough to acknowledge an entry. Nothing proves a sync, and any
// ordinary box may be stolen. So they must make a floor without any one of those, and as many must be trusted as make a majority of the voters.
// The box that the entry drains, if any, is believed, since it could drain itself or stay. So is a network's only ordinary box, or one dead voter would stop it.
func (s *savers) suffice(boxes []roster.Box, drained roster.Box) bool {
	return s.sufficeIn(floorSites, boxes, drained)
}

// sufficeIn is suffice, if the boxes that are left without an ordinary one need be in only so many sites.
func (s *savers) sufficeIn(sureSites int, boxes []roster.Box, drained roster.Box) bool {
	members := s.catalog.Roster()
	boxes = slices.Compact(slices.Sorted(slices.Values(boxes)))
	trusted := 0
	for i, box := range boxes {
		m, _ := members.Lookup(box)
		if m.Trusted {
			trusted++
		}
		isBelieved := m.Trusted || box == s.net.Self().Box || box == drained
		if !isBelieved && !areThreeIn(sureSites, members, slices.Concat(boxes[:i], boxes[i+1:])) && hasAnotherOrdinary(members, box) {
			return false
		}
	}
	return trusted > len(s.catalog.Summary().VoterSet.Voters())/2 && areThreeIn(floorSites, members, boxes)
}

func hasAnotherOrdinary(members *roster.Roster, box roster.Box) bool {
	return slices.ContainsFunc(members.Members(), func(m roster.Member) bool { return !m.Trusted && m.Box != box })
}

// first lists the boxes that are asked at once: as few of the nearest voters as make a floor with this box and the leader, and one
// to spare. If the voters are too few, the holders follow, which have just answered.
func (s *savers) first(leader roster.Box, holders []roster.Box) []roster.Box {
	have := []roster.Box{s.net.Self().Box, leader}
	known := len(have)
	for _, box := range s.nearestVoters() {
		if slices.Contains(have, box) {
			continue
		}
		wasEnough := s.suffice(have, "")
		have = append(have, box)
		if wasEnough {
			break
		}
	}
	if !s.suffice(have, "") {
		have = append(have, slices.DeleteFunc(slices.Clone(holders), func(box roster.Box) bool { return slices.Contains(have, box) })...)
	}
	return have[known:]
}

// nearestVoters leaves out those that are probably out of reach.
func (s *savers) nearestVoters() []roster.Box {
	members := s.catalog.Roster()
	distance := func(box roster.Box) time.Duration {
		m, _ := members.Lookup(box)
		rtt, measured := s.net.RTT(m.Site)
		if !measured {
			return peer.UnmeasuredRTT
		}
		return rtt
	}
	voters := slices.DeleteFunc(s.catalog.Summary().VoterSet.Voters(), func(box roster.Box) bool { return s.net.Link(box).Suspect })
	slices.SortStableFunc(voters, func(a, b roster.Box) int { return cmp.Compare(distance(a), distance(b)) })
	return peer.SlowLast(s.net, voters)
}

// candidates lists all the boxes that may be asked, best first. Any will do, so after the voters and the holders they are drawn
// from sites at random, and those that are slow or probably out of reach come last.
func (s *savers) candidates(leader roster.Box, holders []roster.Box) []roster.Box {
	members := s.catalog.Roster()
	known := []roster.Box{s.net.Self().Box, leader}
	likely := append(s.nearestVoters(), holders...)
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
