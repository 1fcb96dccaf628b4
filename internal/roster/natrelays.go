package roster

import (
	"cmp"
	"math"
	"slices"
)

const (
	// spareNATRelays follow a hidden box's listed ones. Every box can work them out, so losing the listed ones needs no entry in the ledger.
	spareNATRelays = 4
	// They are picked from so many candidates, to be in different sites if they can.
	spareCandidates = 3 * spareNATRelays
	// thickUplinkMbit is the slowest declared uplink that is as good for a NAT relay as any.
	thickUplinkMbit = 100
)

// CanBeNATRelay reports whether a box may be asked to carry others' connections. A trusted box always may, so that there is one.
func (m Member) CanBeNATRelay() bool { return !m.Hidden() && (m.Trusted || !m.Metered) }

// NATRelayCost ranks a box as a NAT relay for another. It is zero unless the splices would cross an uplink that they otherwise wouldn't,
// and that is thin or metered. It then grows with each halving of the speed, and is highest for a metered one.
func (r *Roster) NATRelayCost(natRelay Member, ward Box) int {
	venue, isDescribed := r.venues[natRelay.Site]
	if !isDescribed {
		return 0
	}
	listed, _ := r.Lookup(ward)
	switch {
	case listed.Site == natRelay.Site:
		return 0
	case venue.Metered:
		return math.MaxInt
	case venue.UplinkMbit > 0 && venue.UplinkMbit < thickUplinkMbit:
		return 1 + math.Ilogb(thickUplinkMbit/venue.UplinkMbit)
	}
	return 0
}

// CountHidden counts the hidden boxes, and those that can be their NAT relays at no cost. A trusted box always can, at some.
func (r *Roster) CountHidden() (hidden, natRelays int) {
	for _, m := range r.members {
		if m.Hidden() {
			hidden++
		} else if m.CanBeNATRelay() && r.NATRelayCost(m, "") == 0 {
			natRelays++
		}
	}
	return hidden, max(natRelays, 1)
}

// NATRelays lists the boxes at which a hidden box is to be found: its listed NAT relays, and then some spares.
// It stays connected to the first two that it can reach, so whoever seeks it asks in order until two have answered.
func (r *Roster) NATRelays(box Box, listed [2]Box) []Member {
	var natRelays []Member
	add := func(m Member) {
		if m.Box != box && !slices.Contains(natRelays, m) {
			natRelays = append(natRelays, m)
		}
	}
	for _, name := range listed {
		if m, ok := r.Lookup(name); ok && m.CanBeNATRelay() {
			add(m)
		}
	}
	byCost := func(a, b Member) int { return cmp.Compare(r.NATRelayCost(a, box), r.NATRelayCost(b, box)) }
	slices.SortStableFunc(natRelays, byCost)
	most := len(natRelays) + spareNATRelays
	for _, isFree := range []bool{true, false} {
		if len(natRelays) >= most {
			break
		}
		isCandidate := func(m Member) bool { return m.CanBeNATRelay() && (r.NATRelayCost(m, box) == 0) == isFree }
		candidates := pickAmong(r.members, isCandidate, Score(box, 0), spareCandidates)
		slices.SortStableFunc(candidates, byCost)
		for _, m := range candidates {
			if !slices.ContainsFunc(natRelays, func(h Member) bool { return h.Site == m.Site }) {
				add(m)
			}
		}
		for _, m := range candidates {
			add(m)
		}
	}
	return natRelays[:min(len(natRelays), most)]
}
