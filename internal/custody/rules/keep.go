package rules

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// KeptSites is how many sites should have a copy of each version on a trusted box.
const KeptSites = 2

// TrustedHolders lists the trusted boxes.
func TrustedHolders(r *roster.Roster) (trustedHolders []roster.Member) {
	for _, m := range r.Members() {
		if m.Trusted {
			trustedHolders = append(trustedHolders, m)
		}
	}
	return trustedHolders
}

// TrustedAmong lists those of some boxes that are trusted, in the same order.
func TrustedAmong(boxes []roster.Box, r *roster.Roster) (trusted []roster.Member) {
	for _, box := range boxes {
		m, _ := r.Lookup(box)
		if m.Trusted {
			trusted = append(trusted, m)
		}
	}
	return trusted
}

// IsExposed reports whether a version's floor rests in part on the word of a box that is not trusted. Only then does it need trusted holders.
// A compressed variant never does, since its plain version can be served in its place.
func IsExposed(rec object.Record, r *roster.Roster) bool {
	hasOwnBytes := !rec.Deleted && rec.Stored == 0 && rec.FileBytes() > 0 && !rec.Upload.IsEncoded()
	allTrusted := len(rec.Holders) > 0 && len(TrustedAmong(rec.Holders, r)) == len(rec.Holders)
	return hasOwnBytes && !allTrusted
}

// RankTrustedHolders puts trusted holders in a version's own order, the same on every box. A larger disk comes first more often, so that all fill alike.
// Metered ones come last.
func RankTrustedHolders(trustedHolders []roster.Member, v object.Version) []roster.Member {
	return slices.SortedFunc(slices.Values(trustedHolders), func(a, b roster.Member) int { return compareTrustedHolders(a, b, v) })
}

func compareTrustedHolders(a, b roster.Member, v object.Version) int {
	return cmp.Or(before(!a.Metered, !b.Metered), cmp.Compare(diskScore(b, uint64(v)), diskScore(a, uint64(v))))
}

// RanksFirst reports whether a box would head RankTrustedHolders. Every trusted holder asks that of every version, and most find out in a step or two.
func RanksFirst(box roster.Box, trustedHolders []roster.Member, v object.Version) bool {
	place := slices.IndexFunc(trustedHolders, func(m roster.Member) bool { return m.Box == box })
	return place >= 0 && !slices.ContainsFunc(trustedHolders, func(m roster.Member) bool { return compareTrustedHolders(m, trustedHolders[place], v) < 0 })
}

// Counted picks, from trusted boxes that have a version, the first of each site, until there are KeptSites. It passes over those that are leaving.
func Counted(have []roster.Member) (counted []roster.Member) {
	for _, m := range have {
		if len(counted) < KeptSites && AddsASite(counted, m) {
			counted = append(counted, m)
		}
	}
	return counted
}

// AddsASite reports whether a copy on a trusted holder would count beside some that do.
func AddsASite(counted []roster.Member, m roster.Member) bool {
	return !m.Draining && !shares(counted, m, siteOf)
}

// DemandRoom is the bytes that a disk sets aside for demand copies, as the floor's division has it.
func DemandRoom(r *roster.Roster, diskBytes int64) int64 {
	var reserved float64
	for _, m := range r.Members() {
		reserved += reservedShare * diskOf(m) / float64(len(r.Members()))
	}
	return int64(min(reserved, (1-leastOffered)*float64(diskBytes)))
}
