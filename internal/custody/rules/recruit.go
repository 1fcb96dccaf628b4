package rules

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// standInRatio is how many times smaller than all its co-holders' a disk may be, and still take all of a copyset's versions.
const standInRatio = 4

// sampledBoxes is how many boxes from anywhere are considered for a copy. It is enough to find a large, usable disk in a new site.
const sampledBoxes = 64

// Sample picks up to n boxes, spread evenly over the roster and so over its sites. Every box gets the same for the same key,
// at a cost that does not depend on the size of the roster.
func Sample(r *roster.Roster, key uint64, n int) []roster.Member {
	all := r.Members()
	sample := make([]roster.Member, min(n, len(all)))
	for i := range sample {
		first := int(roster.Score("sample", key) % uint64(len(all)))
		sample[i] = all[(first+i*len(all)/len(sample))%len(all)]
	}
	return sample
}

// standInKey decides the sample and the order from which a stand-in is taken. It leaves out the last named of those who stay, if that is
// ordinary. A thief can put any of its boxes in its own place, and would choose the one with which the key favours another of them.
func (s Situation) standInKey(staying []roster.Member) uint64 {
	if len(staying) < 2 {
		return keyOf(staying)
	}
	place := func(m roster.Member) int { return slices.Index(s.Names, m.Box) }
	last := slices.MaxFunc(staying, func(a, b roster.Member) int { return cmp.Compare(place(a), place(b)) })
	if last.Trusted || place(last) < 0 {
		return keyOf(staying)
	}
	return keyOf(slices.DeleteFunc(slices.Clone(staying), func(m roster.Member) bool { return m.Box == last.Box }))
}

// Candidates lists the boxes among which Recruits should choose: the named, the holders' site-mates, and a sample
// of the rest. Each round has another sample, for when the boxes of the last were all full.
// A name that another holder may have added by itself must be in the sample, like any box.
func (s Situation) Candidates(r *roster.Roster, staying []roster.Member, round int) []roster.Member {
	all := Sample(r, s.standInKey(staying)+uint64(round), sampledBoxes)
	for _, box := range s.Names {
		m, enrolled := r.Lookup(box)
		if enrolled && !s.isOneOfSeveral(box) {
			all = append(all, m)
		}
	}
	for _, report := range s.Reports {
		all = append(all, r.In(report.Site)...)
	}
	slices.SortFunc(all, func(a, b roster.Member) int { return cmp.Compare(a.Box, b.Box) })
	return slices.CompactFunc(all, func(a, b roster.Member) bool { return a.Box == b.Box })
}

// Recruits lists, best first, the boxes that could take a copy to add to those staying.
// usable says whether a box is worth asking.
//
// A box that lost its copy gets it back. Otherwise a site-mate of the missing holder stands in, which keeps the copy near the
// same readers: but not that of another ordinary box, since boxes that stand together are stolen together. The order depends on who is staying and not on the version,
// so one copyset's versions all move to one new copyset, and rival repairers ask the same box.
// But a box that such a copyset would fill comes last, and those share its versions out.
func (s Situation) Recruits(staying, all []roster.Member, usable func(roster.Member) bool) []roster.Member {
	key := s.standInKey(staying)
	holding := s.where(func(r Report) bool { return r.CopyState.MayHave() })
	// A copyset holds about as much as its smallest disk allows.
	smallest := math.Inf(1)
	for _, m := range holding {
		smallest = min(smallest, diskOf(m))
	}
	missing := s.missingOrdinary(staying, all)
	type option struct {
		roster.Member
		merits uint8
		score  float64
	}
	var options []option
	for _, m := range all {
		if m.Draining || !helps(staying, m) || shares(holding, m, boxOf) || !usable(m) {
			continue
		}
		o := option{Member: m, score: diskScore(m, key)}
		largeEnough := diskOf(m) >= smallest/standInRatio
		if !largeEnough {
			o.score = diskScore(m, uint64(s.Version))
		}
		named := slices.Contains(s.Names, m.Box) && !s.isOneOfSeveral(m.Box)
		for _, merit := range []bool{ // the weightiest first
			m.Box == s.Emptied && !s.isOneOfSeveral(m.Box),
			s.NamesFull && named,
			largeEnough,
			!shares(staying, m, siteOf),
			named,
			!slices.ContainsFunc(missing, func(gone roster.Member) bool { return gone.Site == m.Site && gone.Box != m.Box }),
			shares(holding, m, siteOf),
		} {
			o.merits <<= 1
			if merit {
				o.merits++
			}
		}
		options = append(options, o)
	}
	slices.SortFunc(options, func(a, b option) int {
		return cmp.Or(cmp.Compare(b.merits, a.merits), cmp.Compare(b.score, a.score))
	})
	recruits := make([]roster.Member, len(options))
	for i := range recruits {
		recruits[i] = options[i].Member
	}
	return recruits
}

// missingOrdinary lists the other ordinary boxes that were given a copy and are not staying, whatever they say of it now.
// Each may come back and be counted beside its stand-in.
func (s Situation) missingOrdinary(staying, all []roster.Member) (missing []roster.Member) {
	for _, m := range all {
		wasGiven := slices.Contains(s.Names, m.Box) || s.reportOf(m.Box).Box == m.Box
		if wasGiven && !m.Trusted && m.Box != s.Self && !shares(staying, m, boxOf) {
			missing = append(missing, m)
		}
	}
	return missing
}
