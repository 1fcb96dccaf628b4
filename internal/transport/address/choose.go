package address

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// candidatesPerSite and maxCandidates bound the boxes that are asked in one review.
	candidatesPerSite = 2
	maxCandidates     = 12
	// A present NAT relay counts as a third nearer than it is, and leastGain more, so that it is given up only for a clear gain.
	leastGain = 2 * time.Millisecond
)

// candidates lists the boxes that self would have as NAT relays, best first. Those behind thin or metered uplinks come last.
//
// What is spliced to a box goes by way of its NAT relay, so the nearest make the shortest detours. Each hidden box ranks a site's
// boxes differently, which spreads them. The present NAT relays are always among the candidates.
func candidates(self roster.Box, members *roster.Roster, present []roster.Box, rtt func(roster.Site) (time.Duration, bool), fit func(roster.Box) bool) []roster.Member {
	key := roster.Score(self, 0)
	isPresent := func(m roster.Member) bool { return slices.Contains(present, m.Box) }
	distances := map[roster.Box]time.Duration{}
	var all []roster.Member
	for _, site := range members.Sites() {
		distance, measured := rtt(site)
		var others []roster.Member
		for _, m := range members.In(site) {
			switch {
			case m.Box == self || !m.CanBeNATRelay() || m.Draining:
			case isPresent(m):
				distances[m.Box] = distance*2/3 - leastGain
				all = append(all, m)
			case measured && fit(m.Box):
				others = append(others, m)
			}
		}
		for _, m := range roster.Pick(others, key, candidatesPerSite) {
			distances[m.Box] = distance.Truncate(time.Millisecond) // so that equal sites share
			all = append(all, m)
		}
	}
	byCost := func(a, b roster.Member) int {
		return cmp.Compare(members.NATRelayCost(a, self), members.NATRelayCost(b, self))
	}
	slices.SortFunc(all, func(a, b roster.Member) int {
		return cmp.Or(byCost(a, b), cmp.Compare(distances[a.Box], distances[b.Box]), cmp.Compare(roster.Score(b.Box, key), roster.Score(a.Box, key)))
	})
	// The present ones keep their order too, unless that is clearly wrong.
	if first := slices.IndexFunc(all, isPresent); first >= 0 && all[first].Box != present[0] {
		second := slices.IndexFunc(all, func(m roster.Member) bool { return m.Box == present[0] })
		if second >= 0 && byCost(all[first], all[second]) == 0 && distances[present[0]]-distances[all[first].Box] < leastGain {
			all[first], all[second] = all[second], all[first]
		}
	}
	kept := 0
	return slices.DeleteFunc(all, func(m roster.Member) bool {
		kept++
		return kept > maxCandidates && !isPresent(m)
	})
}

// choose takes the first two candidates that accept, in different sites if it can.
func choose(candidates []roster.Member, accepts func(roster.Box) bool) (chosen [2]roster.Box) {
	agrees := func(m roster.Member) bool { return accepts(m.Box) }
	at := slices.IndexFunc(candidates, agrees)
	if at < 0 {
		return chosen
	}
	first := candidates[at]
	chosen[0] = first.Box
	for _, sameSite := range []bool{false, true} {
		for _, m := range candidates[at+1:] {
			if (m.Site == first.Site) == sameSite && agrees(m) {
				chosen[1] = m.Box
				return chosen
			}
		}
	}
	return chosen
}
