package roster

import "slices"

const (
	// spareHomes follow a hidden box's listed ones. Every box can work them out, so losing the listed ones needs no entry in the ledger.
	spareHomes = 4
	// They are picked from so many candidates, to be in different sites if they can.
	spareCandidates = 3 * spareHomes
)

// CanBeHome reports whether a box may be asked to carry others' connections. A trusted box always may, so that there is one.
func (m Member) CanBeHome() bool { return !m.Hidden() && (m.Trusted || !m.Metered) }

// CountHidden counts the hidden boxes, and those that can be their homes.
func (r *Roster) CountHidden() (hidden, homes int) {
	for _, m := range r.members {
		if m.Hidden() {
			hidden++
		} else if m.CanBeHome() {
			homes++
		}
	}
	return hidden, homes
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
	most := len(homes) + spareHomes
	candidates := pickAmong(r.members, Member.CanBeHome, Score(box, 0), spareCandidates)
	for _, m := range candidates {
		if !slices.ContainsFunc(homes, func(h Member) bool { return h.Site == m.Site }) {
			add(m)
		}
	}
	for _, m := range candidates {
		add(m)
	}
	return homes[:min(len(homes), most)]
}
