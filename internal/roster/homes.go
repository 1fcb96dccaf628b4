package roster

import (
	"cmp"
	"math"
	"slices"
)

const (
	// spareHomes follow a hidden box's listed ones. Every box can work them out, so losing the listed ones needs no entry in the ledger.
	spareHomes = 4
	// They are picked from so many candidates, to be in different sites if they can.
	spareCandidates = 3 * spareHomes
	// thickUplinkMbit is the slowest declared uplink that is as good for a home as any.
	thickUplinkMbit = 100
)

// CanBeHome reports whether a box may be asked to carry others' connections. A trusted box always may, so that there is one.
func (m Member) CanBeHome() bool { return !m.Hidden() && (m.Trusted || !m.Metered) }

// HomeCost ranks a box as a home for another. It is zero unless the splices would cross an uplink that they otherwise wouldn't,
// and that is thin or metered. It then grows with each halving of the speed, and is highest for a metered one.
func (r *Roster) HomeCost(home Member, ward Box) int {
	venue, isDescribed := r.venues[home.Site]
	if !isDescribed {
		return 0
	}
	listed, _ := r.Lookup(ward)
	switch {
	case listed.Site == home.Site:
		return 0
	case venue.Metered:
		return math.MaxInt
	case venue.UplinkMbit > 0 && venue.UplinkMbit < thickUplinkMbit:
		return 1 + math.Ilogb(thickUplinkMbit/venue.UplinkMbit)
	}
	return 0
}

// CountHidden counts the hidden boxes, and those that can be their homes at no cost. A trusted box always can, at some.
func (r *Roster) CountHidden() (hidden, homes int) {
	for _, m := range r.members {
		if m.Hidden() {
			hidden++
		} else if m.CanBeHome() && r.HomeCost(m, "") == 0 {
			homes++
		}
	}
	return hidden, max(homes, 1)
}

// Homes lists the boxes at which a hidden box is to be found: its listed homes, and then some spares.
// It stays connected to the first two that it can reach, so whoever seeks it asks in order until two have answered.
func (r *Roster) Homes(box Box, listed [2]Box) []Member {
	var homes []Member
	add := func(m Member) {
		if m.Box != box && !slices.Contains(homes, m) {
			homes = append(homes, m)
		}
	}
	for _, name := range listed {
		if m, ok := r.Lookup(name); ok && m.CanBeHome() {
			add(m)
		}
	}
	byCost := func(a, b Member) int { return cmp.Compare(r.HomeCost(a, box), r.HomeCost(b, box)) }
	slices.SortStableFunc(homes, byCost)
	most := len(homes) + spareHomes
	for _, isFree := range []bool{true, false} {
		if len(homes) >= most {
			break
		}
		isCandidate := func(m Member) bool { return m.CanBeHome() && (r.HomeCost(m, box) == 0) == isFree }
		candidates := pickAmong(r.members, isCandidate, Score(box, 0), spareCandidates)
		slices.SortStableFunc(candidates, byCost)
		for _, m := range candidates {
			if !slices.ContainsFunc(homes, func(h Member) bool { return h.Site == m.Site }) {
				add(m)
			}
		}
		for _, m := range candidates {
			add(m)
		}
	}
	return homes[:min(len(homes), most)]
}
